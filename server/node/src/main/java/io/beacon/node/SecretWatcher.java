package io.beacon.node;

import io.beacon.cluster.SecretFiles;
import io.beacon.cluster.SecretRotation;
import io.beacon.runtime.security.ClusterSecrets;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changes of the secret's files to a running process. */
final class SecretWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(SecretWatcher.class);

    private final Path file;
    private final ClusterSecrets secrets;
    private List<String> fileFingerprints;
    private String lastFailure = "";

    SecretWatcher(Path file, ClusterSecrets secrets) {
        this.file = file;
        this.secrets = secrets;
        fileFingerprints = computeFingerprints(secrets.listAccepted());
    }

    void start() {
        var unused = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("secret-watcher", true))
                .scheduleWithFixedDelay(this::reloadSecrets, 1, 1, TimeUnit.SECONDS);
    }

    void reloadSecrets() {
        try {
            applySecrets(SecretFiles.readSecrets(file));
            lastFailure = "";
        } catch (IOException | RuntimeException e) { // An uncaught exception would cancel every later reload.
            if (!e.toString().equals(lastFailure)) {
                lastFailure = e.toString();
                LOG.warn("keeping the loaded secret: file={}, cause={}", file, lastFailure);
            }
        }
    }

    private void applySecrets(List<byte[]> fileSecrets) {
        List<String> fingerprints = computeFingerprints(fileSecrets);
        if (fingerprints.equals(fileFingerprints)) {
            return;
        }
        boolean staged = !Collections.disjoint(fingerprints, fileFingerprints);
        fileFingerprints = fingerprints;
        LOG.info("the secret's files have changed: fingerprints={}", fingerprints);
        if (staged) {
            secrets.replaceSecrets(fileSecrets);
        } else {
            LOG.warn("the new secret was not staged, so the old one is accepted until a restart: file={}", file);
            secrets.replaceSecrets(List.of(fileSecrets.get(0), secrets.getNewest()));
        }
    }

    private static List<String> computeFingerprints(List<byte[]> secrets) {
        return secrets.stream().map(SecretRotation::computeFingerprint).toList();
    }
}
