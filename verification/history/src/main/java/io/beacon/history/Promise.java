package io.beacon.history;

/** The product's five promises, and the precondition for judging them. */
public enum Promise {
    EXACTLY_ONCE("Each accepted command is in the outcome stream exactly once"),
    GAP_FREE_REPLAY("Outcomes have no gap and equal a replay by the reference matcher"),
    SINGLE_EMITTER("One partition emits in each epoch, and no outcome is retracted"),
    ORDERED_RESULTS("Results arrive in submission order, acks before fills, none dropped"),
    FUNDS_CONSERVED("Funds are conserved, and each transfer is applied once"),
    COMPLETE_HISTORY("The recorded history is complete");

    private final String description;

    Promise(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
