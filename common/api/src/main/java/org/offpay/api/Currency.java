package org.offpay.api;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.offpay.protocol.Protocol;

/** The ledger's currency. The APIs use integer minor units; this converts what people type. */
public record Currency(
    @JsonPropertyDescription("ISO 4217 code.") String code,
    @JsonPropertyDescription("Decimal digits of a minor unit: 2 for cents.") int minorUnitDigits) {
  private static final int MAX_MINOR_UNIT_DIGITS = 4;
  private static final int MAX_AMOUNT_LENGTH = 64;
  private static final Pattern CODE = Pattern.compile("[A-Z]{3}");
  private static final Pattern DECORATED_NUMBER =
      Pattern.compile(
          "\\h*(\\p{Sc}|\\p{Alpha}{3})?\\h*\\+?([\\d.,](?:[\\d.,'’\\h]*[\\d.,])?)"
              + "\\h*(\\p{Sc}|\\p{Alpha}{3})?\\h*");
  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern INTEGER_PART =
      Pattern.compile("\\d*|[1-9]\\d{0,2}([.,'’\\h])(?:\\d{2,3}\\1)*\\d{3}");
  private static final Pattern NON_DIGIT = Pattern.compile("\\D");

  public Currency {
    Validation.check(
        CODE.matcher(Validation.require("code", code)).matches(),
        "code must be 3 capital letters",
        code);
    Protocol.requireRange("minor_unit_digits", minorUnitDigits, 0, MAX_MINOR_UNIT_DIGITS);
  }

  /** Returns {@code amountMinorUnits} in major units, such as {@code 1234.50}. */
  public String formatNumber(long amountMinorUnits) {
    return BigDecimal.valueOf(amountMinorUnits, minorUnitDigits).toPlainString();
  }

  /** Returns {@code amountMinorUnits} with the currency code, such as {@code 1234.50 EUR}. */
  public String formatAmount(long amountMinorUnits) {
    return formatNumber(amountMinorUnits) + " " + code;
  }

  /**
   * Returns the minor units of a non-negative amount such as {@code 12.5}, {@code 1.234,50 €} or
   * {@code EUR 1,234.50}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed, too precise or, as {@code 1,234}
   *     is, ambiguous
   */
  public long parseAmount(String text) {
    String number = stripCurrency(text);
    boolean hasExactDecimals = minorUnitDigits == 3 && number.indexOf('.') >= 0;
    if (!hasExactDecimals && AMBIGUOUS_NUMBER.matcher(number).matches()) {
      throw createError(text, "is ambiguous: its separator may mark thousands or decimals");
    }
    char last = number.lastIndexOf(',') > number.lastIndexOf('.') ? ',' : '.';
    char other = last == ',' ? '.' : ',';
    return convertNumber(
        text, number, number.indexOf(last) == number.lastIndexOf(last) ? last : other);
  }

  /** As {@link #parseAmount(String)}, for text whose decimal separator is known. */
  public long parseAmount(String text, char decimalSeparator) {
    return convertNumber(text, stripCurrency(text), decimalSeparator);
  }

  /** Returns whether {@code unit} is this currency's code or one of its symbols. */
  public boolean hasUnit(String unit) {
    return unit.equalsIgnoreCase(code) || CurrencySymbols.denotes(unit, code);
  }

  private String stripCurrency(String text) {
    Matcher matcher = DECORATED_NUMBER.matcher(text);
    if (text.length() > MAX_AMOUNT_LENGTH || !matcher.matches()) {
      throw createError(text, "must be a non-negative number such as " + formatNumber(1250));
    }
    for (String unit : new String[] {matcher.group(1), matcher.group(3)}) {
      if (unit != null && !hasUnit(unit)) {
        throw createError(text, "is not in " + code);
      }
    }
    return matcher.group(2);
  }

  private long convertNumber(String text, String number, char decimalSeparator) {
    int separatorIndex = number.indexOf(decimalSeparator);
    String integerPart = separatorIndex < 0 ? number : number.substring(0, separatorIndex);
    String fraction = separatorIndex < 0 ? "" : number.substring(separatorIndex + 1);
    if (!INTEGER_PART.matcher(integerPart).matches()
        || NON_DIGIT.matcher(fraction).find()
        || (integerPart.isEmpty() && fraction.isEmpty())) {
      throw createError(text, "has a misplaced separator");
    }
    BigDecimal minorUnits =
        new BigDecimal(NON_DIGIT.matcher(integerPart).replaceAll("") + "." + fraction)
            .movePointRight(minorUnitDigits);
    if (minorUnits.stripTrailingZeros().scale() > 0) {
      throw createError(text, "has more than the " + minorUnitDigits + " decimals of " + code);
    }
    if (minorUnits.compareTo(BigDecimal.valueOf(Validation.MAX_AMOUNT)) > 0) {
      throw createError(text, "exceeds " + formatAmount(Validation.MAX_AMOUNT));
    }
    return minorUnits.longValue();
  }

  private static IllegalArgumentException createError(String text, String reason) {
    return new IllegalArgumentException("amount '" + Validation.abbreviate(text) + "' " + reason);
  }
}
