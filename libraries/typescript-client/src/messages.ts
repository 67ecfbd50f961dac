// The messages of docs/websocket.md. Prices, quantities and 64-bit identifiers are decimal strings.

export type Side = "buy" | "sell";
export type OrderType = "good_till_cancelled" | "immediate_or_cancel" | "fill_or_kill" | "post_only" | "market" | "quote_market";

export interface OrderReference {
  symbol: string;
  client_order_id: string | number;
}

export interface NewOrder extends OrderReference {
  side: Side;
  quantity: string;
  price?: string;
  order_type?: OrderType;
  /** The most that a `quote_market` buy spends. */
  quote_amount?: string;
  self_trade_prevention?: "cancel_taker" | "cancel_maker" | "cancel_both";
}

export interface Replacement extends OrderReference {
  price: string;
  /** The new total, including what has been filled. */
  quantity: string;
  new_client_order_id?: string | number;
}

export interface Pair {
  symbol: string;
  tick_size: string;
  lot_size: string;
  max_price: string;
  min_quantity: string;
  max_quantity: string;
  price_increment: string;
  quantity_increment: string;
  price_band_basis_points: number;
  trading_status: string;
  funds_check?: boolean;
  maker_fee_ppm?: number;
  taker_fee_ppm?: number;
  min_notional?: string;
}

export interface ErrorFields {
  code: string;
  retryable: boolean;
  message: string;
  field?: string;
}

export interface Outcome {
  command: string;
  symbol: string;
  sequence: number;
  previous_sequence: number;
  timestamp_nanos: string;
  order_id?: string;
  client_order_id?: string;
  new_client_order_id?: string;
  previous_client_order_id?: string;
  counter_order_id?: string;
  side?: Side;
  order_type?: OrderType;
  price?: string;
  quantity?: string;
  remaining_quantity?: string;
  filled_quantity?: string;
  resting?: boolean;
  reason?: string;
  order_count?: number;
  pair_count?: number;
  /** A fill's fee: in the base asset for a buy, and in the quote asset for a sell. Absent if it is 0. */
  fee?: string;
  timeout_millis?: number;
  free_base?: string;
  reserved_base?: string;
  free_quote?: string;
  reserved_quote?: string;
}

export interface Report extends Outcome {
  type: "fill" | "rested" | "cancelled" | "replaced" | "open_order";
}

export type Result =
  | (Outcome & { type: "accepted" })
  | (Outcome & ErrorFields & { type: "rejected" })
  | (ErrorFields & { type: "refused" });

/** Ends a session or a subscription permanently. `code` is the server's, or `closed` or `connect_timeout`. */
export class BeaconError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}
