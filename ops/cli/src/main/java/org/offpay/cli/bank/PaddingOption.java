package org.offpay.cli.bank;

import org.offpay.admin.csv.PaddingRule;
import picocli.CommandLine.Option;

/** The option that says what spaces around a reference in a file mean. */
final class PaddingOption {
  @Option(
      names = "--padded-references",
      paramLabel = "RULE",
      description = "'keep' or 'trim'. Needed only if a reference has spaces around it.")
  private PaddingRule rule = PaddingRule.REFUSE;

  PaddingRule getRule() {
    return rule;
  }
}
