package io.beacon.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts all violations, and keeps the first few messages of each kind. Not thread safe. */
final class ViolationLog {
    static final int MAX_MESSAGES_PER_KIND = 10;

    private static final class KindLog {
        final List<Violation> violations = new ArrayList<>();
        long count;
    }

    private final Map<ViolationKind, KindLog> logsByKind = new EnumMap<>(ViolationKind.class);

    /** Each %s in template is replaced by the next argument. */
    @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not a dependency of this project.
    void addViolation(ViolationKind kind, String template, Object... arguments) {
        KindLog log = getKindLog(kind);
        log.count++;
        if (log.violations.size() < MAX_MESSAGES_PER_KIND) {
            log.violations.add(new Violation(kind, String.format(Locale.ROOT, template, arguments)));
        }
    }

    void addDamage(DamagedHistoryException exception) {
        addViolation(ViolationKind.DAMAGED_HISTORY, "%s", String.valueOf(exception.getMessage()));
    }

    void addAll(ViolationLog other) {
        other.logsByKind.forEach((kind, otherLog) -> {
            KindLog log = getKindLog(kind);
            log.count += otherLog.count;
            otherLog.violations.stream()
                    .limit(MAX_MESSAGES_PER_KIND - (long) log.violations.size())
                    .forEach(log.violations::add);
        });
    }

    List<VerificationResult.PromiseResult> getPromiseResults() {
        return Arrays.stream(Promise.values()).map(this::getPromiseResult).toList();
    }

    private VerificationResult.PromiseResult getPromiseResult(Promise promise) {
        long violationCount = 0;
        List<Violation> violations = new ArrayList<>();
        for (Map.Entry<ViolationKind, KindLog> entry : logsByKind.entrySet()) {
            if (entry.getKey().getPromise() == promise) {
                violationCount += entry.getValue().count;
                violations.addAll(entry.getValue().violations);
            }
        }
        return new VerificationResult.PromiseResult(
                promise, promise.getDescription(), violationCount, List.copyOf(violations));
    }

    private KindLog getKindLog(ViolationKind kind) {
        return logsByKind.computeIfAbsent(kind, key -> new KindLog());
    }
}
