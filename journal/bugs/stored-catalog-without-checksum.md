# A flipped bit in `.catalog` went unnoticed

- **Found by:** independent model-run check, admin-12.
- **Symptom:** a feed served a revoked key, and a gateway converted prices with a wrong tick size.
- **Cause:** the reader checked only the header and the JSON syntax. The version was current, so the leader sent only later changes.
- **Fix:** format 3 has the CRC-32C of the JSON in its first line (`CatalogFile`). Formats 1 and 2 are still read, and are replaced with the next version of the catalog.
- **Test:** `LiveCatalogTest.shouldRefuseACopyWithAnyFlippedBit` flips each bit of a file.
