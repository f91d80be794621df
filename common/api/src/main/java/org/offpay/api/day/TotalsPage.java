package org.offpay.api.day;

import java.util.List;
import org.offpay.api.history.Cursor;

/** The totals of a part of the feed. A wallet's total is the sum of its rows on all pages. */
public record TotalsPage(
    List<WalletTotals> rows, long eventCount, Cursor nextCursor, boolean hasMore) {}
