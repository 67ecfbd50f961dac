package io.beacon.runtime.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.beacon.runtime.Address;
import io.beacon.runtime.network.DirectTlsHandler;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS parameters, certificate parsing and failure messages that servers and clients share. */
public final class TlsProtocol {
    private static final byte ALERT_RECORD_TYPE = 0x15;
    static final byte HANDSHAKE_RECORD_TYPE = 0x16;
    public static final String GENERIC_FAILURE_PREFIX = "TLS failed: ";

    /** A peer that does not read must not delay the end of its connection. */
    private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 10;

    private static final int HANDSHAKE_THREAD_COUNT =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

    /** A task outlives its connection. A handshake that finds the queue full fails. */
    private static final int MAX_QUEUED_HANDSHAKE_COUNT = 16_384;

    /** Public key operations take milliseconds, and would delay the orders of an event loop's other connections. */
    private static final Executor HANDSHAKE_THREADS = new ThreadPoolExecutor(
            HANDSHAKE_THREAD_COUNT,
            HANDSHAKE_THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_HANDSHAKE_COUNT),
            new DefaultThreadFactory("tls-handshake", true));

    private TlsProtocol() {}

    /** Returns the certificates of a PEM file, at least one. Throws IllegalArgumentException if it has none. */
    public static List<X509Certificate> readCertificates(Path file) {
        try (InputStream input = new ByteArrayInputStream(readPemText(file).getBytes(ISO_8859_1))) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return certificates;
        } catch (IOException | CertificateException e) {
            throw new IllegalArgumentException("cannot read a PEM certificate: path=" + file + ", cause=" + e, e);
        }
    }

    /** Returns one character per byte, without the UTF-8 byte order mark that an editor may put before a PEM block. */
    public static String readPemText(Path file) throws IOException {
        return Files.readString(file, ISO_8859_1).replace("\u00EF\u00BB\u00BF-----BEGIN", "-----BEGIN");
    }

    /** Returns why TLS failed, or null if failure is not a TLS error. The text contains none of the peer's data. */
    public static @Nullable String describeFailure(Throwable failure) {
        String description = null;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof NotSslRecordException) {
                return "the peer does not use TLS";
            } else if (cause instanceof CertificateExpiredException) {
                return "the server's certificate has expired: " + cause.getMessage();
            } else if (cause instanceof CertificateNotYetValidException) {
                return "the server's certificate is not yet valid: " + cause.getMessage();
            } else if (cause instanceof CertPathBuilderException || cause instanceof CertPathValidatorException) {
                description = "the server's certificate is not signed by a trusted CA: " + cause.getMessage();
            } else if (cause instanceof CertificateException) {
                description = "the server's certificate is not valid for this host: " + cause.getMessage();
            } else if (cause instanceof SSLException && description == null) {
                description = GENERIC_FAILURE_PREFIX + cause.getMessage();
            }
        }
        return description;
    }

    static boolean isAlertOrHandshake(byte recordType) {
        return recordType == ALERT_RECORD_TYPE || recordType == HANDSHAKE_RECORD_TYPE;
    }

    /** server is null on the accepting side. */
    public static SslHandler createHandler(SslContext context, ByteBufAllocator allocator, @Nullable Address server) {
        SslHandler handler = new DirectTlsHandler(
                server == null
                        ? context.newEngine(allocator)
                        : context.newEngine(allocator, server.host(), server.port()),
                HANDSHAKE_THREADS);
        handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
        return handler;
    }

    /** Returns a fatal protocol_version alert, with which a TLS port answers plaintext. */
    public static byte[] createPlaintextAlert() {
        return new byte[] {ALERT_RECORD_TYPE, 3, 3, 0, 2, 2, 70};
    }
}
