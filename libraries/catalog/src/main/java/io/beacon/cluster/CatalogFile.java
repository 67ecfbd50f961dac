package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.disk.Disk;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The format of a member's copy of the catalog: a header line with the version and a checksum, and then JSON. */
public final class CatalogFile {
    public static final String FILE_NAME = ".catalog";

    private static final String VERSION_1_HEADER = "beacon-catalog 1\n";
    private static final String VERSION_2_HEADER = "beacon-catalog 2\n";

    private static final int MAX_HEADER_LENGTH = 64;

    private record ParsedFile(ByteBuffer content, Catalog catalog) {}

    /** A start reads the copy of each member on the machine several times, and they are usually equal. */
    private static volatile SoftReference<@Nullable ParsedFile> lastParsed = new SoftReference<>(null);

    private CatalogFile() {}

    public static void writeFile(Disk disk, Catalog catalog) throws IOException {
        byte[] json = Json.encodeJson(catalog);
        String header = formatHeader(4, json, 0);
        disk.replaceFile(FILE_NAME, header.getBytes(UTF_8), json);
    }

    public static Catalog readFile(Path file) throws IOException {
        try {
            return parseContent(Files.readAllBytes(file));
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException(
                    "cannot read the stored catalog, which lists the revoked keys: path=" + file + ", cause="
                            + e.getMessage() + "; delete it and start the node while a coordinator is reachable",
                    e);
        }
    }

    private static Catalog parseContent(byte[] content) {
        String prefix = new String(content, 0, Math.min(content.length, MAX_HEADER_LENGTH), US_ASCII);
        String header = prefix.substring(0, prefix.indexOf('\n') + 1);
        int offset = header.length();
        if (header.equals(VERSION_1_HEADER)) {
            return Json.decodeJson(content, offset, LegacyCatalog.class).convertToCatalog();
        }
        if (header.equals(VERSION_2_HEADER)) {
            return Json.decodeJson(content, offset, Catalog.class);
        }
        if (!header.equals(formatHeader(4, content, offset)) && !header.equals(formatHeader(3, content, offset))) {
            throw new IllegalArgumentException("the file is damaged or has another format version: expectedHeader="
                    + formatHeader(4, content, offset).strip());
        }
        ParsedFile parsed = lastParsed.get();
        if (parsed != null && parsed.content().equals(ByteBuffer.wrap(content))) {
            return parsed.catalog();
        }
        lastParsed.clear();
        Catalog catalog = Json.decodeJson(content, offset, Catalog.class);
        lastParsed = new SoftReference<>(new ParsedFile(ByteBuffer.wrap(content), catalog));
        return catalog;
    }

    /** The JSON starts at offset. */
    private static String formatHeader(int formatVersion, byte[] content, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, offset, content.length - offset);
        return "beacon-catalog " + formatVersion + " crc32c=" + HexFormat.of().toHexDigits((int) checksum.getValue())
                + "\n";
    }
}
