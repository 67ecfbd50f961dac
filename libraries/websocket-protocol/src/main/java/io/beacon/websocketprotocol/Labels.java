package io.beacon.websocketprotocol;

import com.fasterxml.jackson.core.io.SerializedString;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The JSON names of an enum of the binary protocol: its constants in lower case. Immutable. */
public final class Labels<E extends Enum<E>> {
    /** A resume also delivers the acks of binary commands, which can hold any byte. */
    private static final SerializedString INVALID_LABEL = new SerializedString("invalid");

    public static final Labels<Side> SIDES = new Labels<>(Side.values(), Side::value);
    public static final Labels<OrderType> ORDER_TYPES = new Labels<>(OrderType.values(), OrderType::value);
    public static final Labels<SelfTradePrevention> SELF_TRADE_PREVENTIONS =
            new Labels<>(SelfTradePrevention.values(), SelfTradePrevention::value);
    public static final Labels<EntryType> ENTRY_TYPES = new Labels<>(EntryType.values(), EntryType::value);
    public static final Labels<OutcomeType> OUTCOME_TYPES = new Labels<>(OutcomeType.values(), OutcomeType::value);
    public static final Labels<OutcomeReason> OUTCOME_REASONS =
            new Labels<>(OutcomeReason.values(), OutcomeReason::value);
    public static final Labels<RefusalReason> REFUSAL_REASONS =
            new Labels<>(RefusalReason.values(), RefusalReason::value);
    public static final Labels<DisconnectReason> DISCONNECT_REASONS =
            new Labels<>(DisconnectReason.values(), DisconnectReason::value);

    private final SerializedString[] labelsByValue = new SerializedString[1 << Byte.SIZE];
    private final Map<String, E> constantsByLabel = new LinkedHashMap<>();

    private Labels(E[] constants, ToIntFunction<E> valueFunction) {
        Arrays.fill(labelsByValue, INVALID_LABEL);
        for (E constant : constants) {
            if (!constant.name().equals("NULL_VAL") && !constant.name().equals("SBE_UNKNOWN")) {
                labelsByValue[valueFunction.applyAsInt(constant)] = new SerializedString(formatLabel(constant));
                constantsByLabel.put(formatLabel(constant), constant);
            }
        }
        constantsByLabel.remove("none");
    }

    public static String formatLabel(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public SerializedString getLabel(int rawValue) {
        return labelsByValue[rawValue];
    }

    /** Returns null for an unknown label, and for "none", which messages express by omitting the field. */
    public @Nullable E findConstant(String label) {
        return constantsByLabel.get(label);
    }

    public String formatChoices() {
        return String.join(", ", constantsByLabel.keySet());
    }
}
