package org.offpay.bench.load;

import java.util.List;
import java.util.Map;
import org.offpay.bench.check.RunConditions.Downtime;
import org.offpay.bench.report.Report.FaultFigures;
import org.offpay.bench.report.TrafficStatistics;

/** What a timed load yields besides its history. */
record LoadResult(
    TrafficStatistics statistics,
    List<FaultFigures> faults,
    List<Downtime> downtimes,
    Map<String, Object> extraFigures) {}
