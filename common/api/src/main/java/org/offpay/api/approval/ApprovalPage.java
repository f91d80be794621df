package org.offpay.api.approval;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pending approvals of one shard. A page before the last may be empty. */
public record ApprovalPage(
    List<PendingApproval> approvals,
    @JsonPropertyDescription("Absent on the last page.") @Nullable String nextId) {}
