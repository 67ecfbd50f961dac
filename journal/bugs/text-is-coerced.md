# Text was read as something else

| Input | Was read as | Cause | Now |
|---|---|---|---|
| `"read_only": "null"`, `"price_band_basis_points": "null"` | An absent key, or 0 | Jackson's scalar coercion | A string is never a boolean or an integer. A decimal may still be a string, because that keeps it exact, but not `"null"`. |
| `pair halt @BTC-USD` | The arguments in the file `BTC-USD` | picocli's default | An ordinary argument |
| `host: !env HOME` | `HOME` | Jackson drops YAML tags | An error with the line |

ZooKeeper's ports now use the same cipher suites as the others. BoringSSL cannot disable ChaCha20 in TLS 1.3, so that suite is now in the one list and
in the documents. Each case has a test that failed before its fix: `StrictJsonTest`, `ClusterFileTest`, `MainTest` and `SecurityIT`.

A first test of the YAML length limit, one comment of 33 MiB, ran for 6 minutes: SnakeYAML checks its limit only between tokens. The length is now
checked before parsing.

LZ4's native library stays in the temporary directory when a process is killed. lz4-java deletes such files after an hour, when it is next loaded, so
that is unchanged.
