package io.beacon.runtime.network;

import io.beacon.runtime.network.BufferPool.PooledBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteOrder;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Lets {@link DirectSocket} encrypt or decrypt a single record between pooled buffers, without the pipeline. Netty handles
 * every other case with the same engine: the handshake, several or incomplete records, and a full socket.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports a failure to the pipeline.
public final class DirectTlsHandler extends SslHandler {
    private static final int RECORD_HEADER_LENGTH = 5;
    private static final int RECORD_LENGTH_OFFSET = 3;
    private static final byte APPLICATION_DATA_TYPE = 0x17;
    private static final int MAX_PLAINTEXT_LENGTH = 16 << 10;

    public DirectTlsHandler(SSLEngine engine, Executor handshakeExecutor) {
        super(engine, handshakeExecutor);
        setCumulator(DirectTlsHandler::mergeInput);
    }

    /** Returns the memory that holds input which is not decrypted yet. */
    int getBufferedBytes() {
        return internalBuffer().capacity();
    }

    /** Returns false, without an effect, unless input is exactly the next record of the stream. */
    boolean tryDecryptRecord(PooledBuffer input, PooledBuffer plaintext) throws SSLException {
        int length = input.writerIndex();
        if (length <= RECORD_HEADER_LENGTH
                || length > MAX_PLAINTEXT_LENGTH
                || input.view.getByte(0) != APPLICATION_DATA_TYPE
                || input.view.getShort(RECORD_LENGTH_OFFSET, ByteOrder.BIG_ENDIAN) != length - RECORD_HEADER_LENGTH
                || actualReadableBytes() > 0) {
            return false;
        }
        SSLEngineResult result =
                engine().unwrap(input.getByteBuffer(length), plaintext.getByteBuffer(plaintext.capacity()));
        plaintext.writerIndex(result.bytesProduced());
        input.readerIndex(result.bytesConsumed());
        return true;
    }

    /** Encrypts a prefix of plaintext, and returns its length. That is 0 if the pipeline has to write all of it. */
    int encryptRecord(Channel channel, PooledBuffer plaintext, int length, PooledBuffer record) throws SSLException {
        ChannelOutboundBuffer outbound = channel.unsafe().outboundBuffer();
        if (length > MAX_PLAINTEXT_LENGTH || outbound == null || outbound.totalPendingWriteBytes() > 0) {
            return 0;
        }
        SSLEngineResult result =
                engine().wrap(plaintext.getByteBuffer(length), record.getByteBuffer(record.capacity()));
        record.writerIndex(result.bytesProduced());
        return result.bytesConsumed();
    }

    /** Queues the part of a record that the socket did not accept, before anything that this handler encrypts later. */
    void queueRemainder(Channel channel, PooledBuffer record) {
        channel.pipeline().context(this).writeAndFlush(Unpooled.copiedBuffer(record), channel.voidPromise());
    }

    /** Netty's default for BoringSSL retains the buffer of every read, however short, until the record is complete. */
    private static ByteBuf mergeInput(ByteBufAllocator allocator, ByteBuf cumulation, ByteBuf input) {
        if (cumulation.isReadable() || input.readableBytes() > MAX_PLAINTEXT_LENGTH) {
            return MERGE_CUMULATOR.cumulate(allocator, cumulation, input);
        }
        ByteBuf copy = Unpooled.copiedBuffer(input);
        input.release();
        cumulation.release();
        return copy;
    }
}
