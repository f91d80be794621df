package org.offpay.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CurrencyTest {
  private static final Currency EURO = new Currency("EUR", 2);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "12|1200",
        "12.5|1250",
        "12,50|1250",
        ".5|50",
        "0.500|50",
        "1,234.50|123450",
        "1.234,50 €|123450",
        "1\u00a0234,50|123450",
        "1'234.50|123450",
        "eur 1,234,567|123456700",
        "12,34,567.00|123456700",
        "€+7|700",
        "1234.500|123450",
        "90071992547409.91|9007199254740991"
      })
  void parseAmount_commonSpelling_returnsMinorUnits(String text, long expected) {
    assertThat(EURO.parseAmount(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,234|ambiguous",
        "12.500|ambiguous",
        "0.125|more than the 2 decimals",
        "-5|non-negative",
        "(5)|non-negative",
        "5-|non-negative",
        "1E+3|non-negative",
        "''|non-negative",
        "$5|not in EUR",
        "5 USD|not in EUR",
        "1,2,3|misplaced",
        "1 2|misplaced",
        ".|misplaced",
        "1.234.56|misplaced",
        "90071992547409.92|exceeds"
      })
  void parseAmount_badInput_namesCause(String text, String cause) {
    assertThatThrownBy(() -> EURO.parseAmount(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(text, cause);
  }

  @Test
  void parseAmount_knownSeparator_resolvesAmbiguity() {
    assertThat(EURO.parseAmount("1,230", '.')).isEqualTo(123_000);
    assertThat(EURO.parseAmount("1,230", ',')).isEqualTo(123);
    assertThatThrownBy(() -> EURO.parseAmount("12,50", '.')).hasMessageContaining("misplaced");
  }

  @Property(seed = "1")
  void parseAmount_formattedAmount_roundTrips(
      @ForAll @LongRange(max = Validation.MAX_AMOUNT) long amount,
      @ForAll @IntRange(max = 4) int minorUnitDigits) {
    Currency currency = new Currency("XTS", minorUnitDigits);
    assertThat(currency.parseAmount(currency.formatAmount(amount))).isEqualTo(amount);
  }
}
