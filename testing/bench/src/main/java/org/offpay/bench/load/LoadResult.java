package org.offpay.bench.load;

import java.util.List;
import java.util.Map;
import org.offpay.bench.check.RunConditions.Outage;
import org.offpay.bench.report.Report.FaultFigures;
import org.offpay.bench.report.TrafficStatistics;

/** What a timed load yields besides its history. */
record LoadResult(
    TrafficStatistics statistics,
    List<FaultFigures> faults,
    List<Outage> outages,
    Map<String, Object> extraFigures) {}
