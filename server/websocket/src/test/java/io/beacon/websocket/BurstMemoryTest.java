package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.gateway.Session;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session is charged for the length of its queues, so an empty queue must not keep the capacity of a burst. */
class BurstMemoryTest {
    @ParameterizedTest
    @ValueSource(classes = {TraderConnection.class, Session.class})
    void shouldKeepNoArrayBackedQueuePerSession(Class<?> type) {
        assertThat(type.getDeclaredFields())
                .extracting(Field::getType)
                .isNotEmpty()
                .noneMatch(fieldType -> fieldType.equals(ArrayDeque.class) || fieldType.equals(ArrayList.class));
    }
}
