// What a booking begins and ends with. Both are stored as JSON, as the booking in Go stores them, so that both can serve the same queue.

/** What a shipper asks for. */
export interface Order {
  id: string;
  shipper: string;
  /** One for each leg: one or two. */
  trucks: string[];
  pallets: number;
  /** For a carrier to accept, in the form of `Date.toISOString`. */
  deadline: string;
  /** In base64. */
  manifest: string;
}

/** How a booking ended. */
export interface Receipt {
  status: "paid" | "full" | "declined";
  /** Counts the legs that were reserved. Unless the booking was paid, they were given back. */
  reserved: number;
  /** There is none if none accepted in time. */
  carrier?: string;
}
