package io.beacon.node.affinity;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import java.nio.file.Path;
import java.nio.file.Files;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LinuxSchedulerTest {
    private final LinuxScheduler scheduler = new LinuxScheduler();
    private final BitSet allowedCpus = scheduler.readAllowedCpus();

    @Test
    void shouldMoveAThreadWithoutChangingTheAllowedCpus() throws IOException {
        int threadId = Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString());
        BitSet lastCpu = new BitSet();
        lastCpu.set(allowedCpus.length() - 1);
        try {
            scheduler.setAffinity(threadId, lastCpu);

            assertThat(scheduler.findCurrentCpu(threadId)).isEqualTo(allowedCpus.length() - 1);
            assertThat(scheduler.readAllowedCpus()).isEqualTo(allowedCpus);
        } finally {
            scheduler.setAffinity(threadId, allowedCpus);
        }
    }

    @Test
    void shouldReadTheIdleTimeOfEveryAllowedCpu() throws IOException {
        assertThat(scheduler.readIdleNanos().keySet()).containsAll(allowedCpus.stream().boxed().toList());
    }

    @Test
    void shouldNameTheVariableWhoseValueIsInvalid() {
        assertThat(CpuAffinity.isEnabled(null)).isTrue();
        assertThat(CpuAffinity.isEnabled(" OFF ")).isFalse();
        assertThatThrownBy(() -> CpuAffinity.isEnabled("0-3")).hasMessageContaining("BEACON_CPU_AFFINITY=0-3");
    }
}
