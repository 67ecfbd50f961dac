package io.beacon.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Json;
import io.beacon.cluster.LegacyCatalog;
import io.beacon.runtime.disk.Disk;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The format of a member's copy of the catalog: a header line with the version and a checksum, and then JSON. */
final class CatalogFile {
    static final String FILE_NAME = ".catalog";

    private static final String VERSION_1_HEADER = "beacon-catalog 1\n";
    private static final String VERSION_2_HEADER = "beacon-catalog 2\n";

    private record ParsedText(String text, Catalog catalog) {}

    /** A start reads the copy of each member on the machine several times, and they are usually equal. */
    private static volatile SoftReference<@Nullable ParsedText> lastParsed = new SoftReference<>(null);

    private CatalogFile() {}

    static void writeFile(Disk disk, Catalog catalog) throws IOException {
        String json = Json.formatJson(catalog);
        disk.replaceFile(FILE_NAME, formatHeader(catalog.isEnabled(Feature.STORED_CATALOG_4) ? 4 : 3, json) + json);
    }

    static Catalog readFile(Path file) throws IOException {
        try {
            String text = Files.readString(file);
            Catalog catalog = findParsedCatalog(text);
            if (catalog == null) {
                catalog = parseText(text);
                lastParsed = new SoftReference<>(new ParsedText(text, catalog));
            }
            return catalog;
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException(
                    "cannot read the stored catalog, which lists the revoked keys: path=" + file + ", cause="
                            + e.getMessage() + "; delete it and start the node while a coordinator is reachable",
                    e);
        }
    }

    private static @Nullable Catalog findParsedCatalog(String text) {
        ParsedText parsed = lastParsed.get();
        return parsed != null && parsed.text().equals(text) ? parsed.catalog() : null;
    }

    private static Catalog parseText(String text) {
        String header = text.substring(0, text.indexOf('\n') + 1);
        String json = text.substring(header.length());
        if (header.equals(VERSION_1_HEADER)) {
            return Json.parseJson(json, LegacyCatalog.class).convertToCatalog();
        }
        if (!header.equals(VERSION_2_HEADER)
                && !header.equals(formatHeader(4, json))
                && !header.equals(formatHeader(3, json))) {
            throw new IllegalArgumentException("the file is damaged or has another format version: expectedHeader="
                    + formatHeader(4, json).strip());
        }
        return Json.parseJson(json, Catalog.class);
    }

    private static String formatHeader(int formatVersion, String json) {
        CRC32C checksum = new CRC32C();
        checksum.update(json.getBytes(UTF_8));
        return "beacon-catalog " + formatVersion + " crc32c=" + HexFormat.of().toHexDigits((int) checksum.getValue())
                + "\n";
    }
}
