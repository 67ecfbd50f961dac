package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void shouldWriteOnlyRecordComponentsAndParseThemBack() {
        Catalog catalog = new Catalog(
                3,
                List.of(new Member(Role.PARTITION, 0, "localhost", 9000, true)),
                List.of(PairDefinition.createDefault(1, "BTC-USD", 0, 0)),
                2,
                List.of(7),
                List.of(8));

        String json = Json.formatJson(catalog);

        assertThat(json).contains("\"lot_size\":0.00000001").doesNotContain("trading_pair", "address");
        assertThat(Json.parseJson(json, Catalog.class)).isEqualTo(catalog);
    }

    @Test
    void shouldRejectMalformedDocuments() {
        assertThatIllegalArgumentException().isThrownBy(() -> Json.parseJson("{", Catalog.class));
        assertThatIllegalArgumentException().isThrownBy(() -> Json.parseJson("null", Catalog.class));
    }
}
