package io.beacon.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectPoolTest {
    private record Pooled(int index) {}

    private final ObjectPool<Pooled> pool = new ObjectPool<>(2, Pooled::new);

    @Test
    void shouldReuseObjectsInIndexOrderWhateverTheOrderOfTheirRelease() {
        List<Pooled> created = acquireObjects(200);
        List.of(130, 3, 199, 64).forEach(pool::releaseObject);

        List<Pooled> reused = acquireObjects(5);

        assertThat(reused).extracting(Pooled::index).containsExactly(3, 64, 130, 199, 200);
        assertThat(reused.get(0)).isSameAs(created.get(3));
        assertThat(pool.getUsedCount()).isEqualTo(201);
    }

    @Test
    void shouldListOnlyUsedObjects() {
        acquireObjects(3);
        pool.releaseObject(1);

        assertThat(pool.listUsedObjects()).extracting(Pooled::index).containsExactly(0, 2);
    }

    @Test
    void shouldRejectASecondRelease() {
        pool.releaseObject(pool.acquireObject().index());

        assertThatIllegalStateException()
                .isThrownBy(() -> pool.releaseObject(0))
                .withMessageContaining("index=0");
    }

    private List<Pooled> acquireObjects(int count) {
        return Stream.generate(pool::acquireObject).limit(count).toList();
    }
}
