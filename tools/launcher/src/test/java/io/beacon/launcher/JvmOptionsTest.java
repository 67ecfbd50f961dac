package io.beacon.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ClusterFile;
import io.beacon.node.Machine;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsTest {
    private static final Machine MACHINE = new Machine(4, 24 << 10, 17);

    @TempDir
    Path directory;

    @Test
    void shouldPreTouchHeapsOnlyIfTheyFitTheMachine() {
        assertThat(createOptions("partitions: 4", MACHINE)).contains("-XX:+AlwaysPreTouch");
        assertThat(createOptions("partitions: 40", MACHINE)).doesNotContain("-XX:+AlwaysPreTouch");
        assertThat(createOptions("partitions: 4", new Machine(2, 24 << 10, 17))).doesNotContain("-XX:+AlwaysPreTouch");
    }

    @Test
    void shouldUseOnlyOptionsThatTheJdkSupports() {
        String option = "--sun-misc-unsafe-memory-access=allow";
        assertThat(createOptions("", MACHINE)).doesNotContain(option);
        assertThat(createOptions("", new Machine(32, 128 << 10, 25))).contains(option);
    }

    @Test
    void shouldLetClusterFileChooseHeapAndCollector() {
        assertThat(createOptions(
                        "processes: {partition: {heap_mebibytes: 99, jvm_options: ['-XX:+UseG1GC']}}", MACHINE))
                .contains("-Xmx99m")
                .doesNotContain("-XX:+UseZGC")
                .endsWith("-XX:+UseG1GC");
    }

    @Test
    void shouldLetAPartitionsDefaultHeapGrowForAddedPairs() {
        assertThat(createOptions("", MACHINE)).contains("-Xms256m", "-XX:SoftMaxHeapSize=256m", "-Xmx1216m");
        assertThat(createOptions("processes: {partition: {jvm_options: ['-Xmx256m']}}", MACHINE))
                .noneMatch(option -> option.startsWith("-XX:SoftMaxHeapSize"));
    }

    @Test
    void shouldGiveAGatewayHugePagesWhereTheyAreAvailable() {
        ClusterFile file = ClusterFile.createTemporary("", directory);

        assertThat(JvmOptions.createOptions(file, file.getMember("gateway-0"), MACHINE))
                .contains(JvmOptions.supportsHugePageCollector() ? "-XX:+UseTransparentHugePages" : "-XX:+UseZGC");
    }

    @Test
    void shouldGrowTheDefaultHeapWithItsBudgets() {
        ClusterFile file =
                ClusterFile.createTemporary("settings: {market_data: {retained_bytes: 2147483648}}", directory);

        assertThat(JvmOptions.createOptions(file, file.getMember("feed-0"), MACHINE))
                .contains("-Xmx4992m");
    }

    private List<String> createOptions(String yaml, Machine machine) {
        ClusterFile file = ClusterFile.createTemporary(yaml, directory);
        return JvmOptions.createOptions(file, file.getMember("partition-0"), machine);
    }
}
