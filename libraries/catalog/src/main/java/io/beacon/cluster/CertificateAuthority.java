package io.beacon.cluster;

import io.beacon.runtime.security.TlsProtocol;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A private CA in PEM files, which issues server certificates. All keys are ECDSA P-256. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    /** A certificate is valid from this long before its creation, for machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    /** Returns where the private key of the CA in caFile is stored. */
    public static Path getKeyFile(Path caFile) {
        return caFile.resolveSibling("ca-key.pem");
    }

    /** Reads the CA in caFile, or creates it if that file does not exist. */
    public static CertificateAuthority openAuthority(Path caFile) throws IOException {
        if (Files.exists(caFile)) {
            return new CertificateAuthority(
                    readPem(caFile, X509CertificateHolder.class),
                    new JcaPEMKeyConverter().getPrivateKey(readPem(getKeyFile(caFile), PrivateKeyInfo.class)));
        }
        try {
            KeyPair keys = createKeyPair();
            X500Name name = new X500Name("CN=Beacon CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
            X509v3CertificateBuilder builder = createBuilder(name, name, keys.getPublic(), VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            X509CertificateHolder certificate = signCertificate(builder, keys.getPrivate());
            writeFiles(certificate, caFile, keys.getPrivate(), getKeyFile(caFile));
            return new CertificateAuthority(certificate, keys.getPrivate());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create the CA: path=" + caFile + ", cause=" + e, e);
        }
    }

    /** Writes a new key, and a certificate for hosts (names or IP addresses) that expires after validity. */
    public void issueCertificate(List<String> hosts, Duration validity, Path certificateFile, Path keyFile)
            throws IOException {
        GeneralName[] names = hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        try {
            KeyPair keys = createKeyPair();
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubject(), new X500Name("CN=Beacon"), keys.getPublic(), validity)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
            writeFiles(signCertificate(builder, key), certificateFile, keys.getPrivate(), keyFile);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create the certificate: path=" + certificateFile + ", cause=" + e, e);
        }
    }

    private static KeyPair createKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(validity)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException("the CA cannot issue a certificate without this file: path=" + file);
        }
        try (Reader reader = new StringReader(TlsProtocol.readPemText(file));
                PEMParser parser = new PEMParser(reader)) {
            Object content = parser.readObject();
            if (!type.isInstance(content)) {
                throw new IOException("unexpected PEM content: path=" + file + ", expected=" + type.getSimpleName());
            }
            return type.cast(content);
        }
    }

    private static void writeFiles(
            X509CertificateHolder certificate, Path certificateFile, PrivateKey key, Path keyFile) throws IOException {
        writePem(keyFile, new PemObject("PRIVATE KEY", key.getEncoded()), "rw-------");
        writePem(certificateFile, new PemObject("CERTIFICATE", certificate.getEncoded()), "rw-r--r--");
    }

    private static void writePem(Path file, PemObject content, String permissions) throws IOException {
        Path directory = Files.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        Path temporary = Files.createTempFile(
                directory,
                "pem",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try (Writer writer = Files.newBufferedWriter(temporary);
                PemWriter pem = new PemWriter(writer)) {
            pem.writeObject(content);
        }
        try (FileChannel written = FileChannel.open(temporary, StandardOpenOption.WRITE);
                FileChannel parent = FileChannel.open(directory)) {
            if (Files.exists(file)) {
                SecretFiles.setAccess(temporary, Files.readAttributes(file, PosixFileAttributes.class));
            }
            written.force(true);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
            parent.force(true);
        }
    }
}
