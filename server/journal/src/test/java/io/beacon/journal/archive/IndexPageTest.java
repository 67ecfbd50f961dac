package io.beacon.journal.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class IndexPageTest {
    @Test
    void shouldNotDecodeARowBeyondTheCompressedContent() {
        IndexRow row = IndexRow.createWithoutState(7, 1, 0, List.of());
        IndexPage page = IndexPage.encodePage(List.of(row));
        assertThat(page.decodeRows()).containsExactly(row);

        page.content().putInt(0, 2 * row.getEncodedLength());

        assertThatThrownBy(page::decodeRows).hasMessageContaining("expectedLength=");
    }
}
