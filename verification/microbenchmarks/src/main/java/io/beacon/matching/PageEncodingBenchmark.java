package io.beacon.matching;

import static io.beacon.matching.PageAllocator.PAGE_LENGTH;

import io.beacon.microbenchmarks.BeaconDriver;
import io.beacon.microbenchmarks.BookShape;
import io.beacon.microbenchmarks.CommandStream;
import io.beacon.microbenchmarks.SingleShotBenchmark;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Compares the snapshot's page encoding with the alternatives in journal/snapshot-encoding.md, over all pages of a book.
 * It is in the matcher's package because pages are not public.
 */
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 3)
@Measurement(iterations = 5)
@SuppressWarnings("NullAway.Init") // JMH assigns the parameters and calls the setup methods.
public class PageEncodingBenchmark extends SingleShotBenchmark {
    private static final int CHURN_COMMAND_COUNT = 4_000_000;

    public enum Encoding {
        RAW,
        LZ4,
        BIT_PACKED
    }

    @Param("DEEP")
    public BookShape book;

    @Param
    public Encoding encoding;

    private final LZ4Factory lz4 = LZ4Factory.fastestInstance();
    private final UnsafeBuffer page = new UnsafeBuffer();
    private final byte[] pageCopy = new byte[PAGE_LENGTH];
    private PairState state;
    private long[] pageAddresses;
    private ByteBuffer[] encodedPages;

    @Setup
    public void createBook() {
        BeaconDriver driver = new BeaconDriver(new CommandStream(book, CHURN_COMMAND_COUNT), 256);
        driver.applyEntries(CHURN_COMMAND_COUNT);
        state = driver.getState();
        pageAddresses = state.getStore().getTables().stream()
                .flatMapToLong(table -> Arrays.stream(table.getPageAddresses(), 0, table.getPageCount()))
                .toArray();
        encodedPages = new ByteBuffer[pageAddresses.length];
        Arrays.setAll(encodedPages, index -> SnapshotFormat.allocateBuffer(PAGE_LENGTH * 9 / 8));
        System.out.printf("encoded_bytes_per_order=%.1f%n", (double) encodePages() / state.getRestingOrderCount());
    }

    /** Returns the encoded length. */
    @Benchmark
    public long encodePages() {
        long totalLength = 0;
        for (int index = 0; index < pageAddresses.length; index++) {
            ByteBuffer encoded = encodedPages[index].clear();
            page.wrap(pageAddresses[index], PAGE_LENGTH);
            switch (encoding) {
                case RAW -> page.getBytes(0, encoded, PAGE_LENGTH);
                case LZ4 -> {
                    page.getBytes(0, pageCopy);
                    lz4.fastCompressor().compress(ByteBuffer.wrap(pageCopy), encoded);
                }
                case BIT_PACKED -> PageCodec.encodePage(pageAddresses[index], encoded);
            }
            totalLength += encoded.position();
        }
        return totalLength;
    }

    /** Overwrites each page with its own content. */
    @Benchmark
    public void decodePages() throws SnapshotException {
        for (int index = 0; index < pageAddresses.length; index++) {
            ByteBuffer encoded = encodedPages[index].flip();
            page.wrap(pageAddresses[index], PAGE_LENGTH);
            switch (encoding) {
                case RAW -> page.putBytes(0, encoded, PAGE_LENGTH);
                case LZ4 -> {
                    lz4.safeDecompressor().decompress(encoded, ByteBuffer.wrap(pageCopy));
                    page.putBytes(0, pageCopy);
                }
                case BIT_PACKED -> PageCodec.decodePage(encoded, pageAddresses[index]);
            }
        }
    }
}
