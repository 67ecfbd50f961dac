#!/usr/bin/env bash
# Writes verification/system-tests/src/test/fixtures/NAME.zip with the current sources. StoredDataIT opens every file there.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# != 1)); then
  echo "usage: tools/create_fixture.sh NAME, where NAME is the release, such as 0.2.0" >&2
  exit 2
fi
archive=verification/system-tests/src/test/fixtures/$1.zip
if [[ -e $archive ]]; then
  echo "$archive exists; the fixture of a published release is never replaced" >&2
  exit 1
fi

mvn -B -q -Dquick -DskipTests -pl :beacon-system-tests -am package \
  org.apache.maven.plugins:maven-dependency-plugin:3.9.0:build-classpath -Dmdep.outputFile=target/test-classpath
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
mkdir -p "$(dirname "$archive")"
target=$PWD/verification/system-tests/target
"${JAVA_HOME:+$JAVA_HOME/bin/}java" -cp "$target/test-classes:$(<"$target/test-classpath")" \
  io.beacon.systemtests.StoredDataWriter "$directory" "$archive"
echo "Wrote $archive"
