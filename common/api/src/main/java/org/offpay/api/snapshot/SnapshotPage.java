package org.offpay.api.snapshot;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

/** Wallets of a snapshot in order of id. A page before the last may be short, or empty. */
public record SnapshotPage(
    List<SnapshotRow> rows,
    @JsonPropertyDescription("Absent on the last page.") @Nullable WalletId nextWallet) {}
