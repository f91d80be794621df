package org.offpay.api;

import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The platform's currency symbols, so that {@code $5} is not read as five euros. */
final class CurrencySymbols {
  private static final Map<String, Set<String>> SYMBOLS_BY_CODE = new ConcurrentHashMap<>();

  private CurrencySymbols() {}

  /** Returns whether any locale writes the currency {@code code} as {@code symbol}. */
  static boolean denotes(String symbol, String code) {
    return SYMBOLS_BY_CODE.computeIfAbsent(code, CurrencySymbols::findSymbols).contains(symbol);
  }

  private static Set<String> findSymbols(String code) {
    Set<String> symbols = new HashSet<>();
    for (java.util.Currency currency : java.util.Currency.getAvailableCurrencies()) {
      if (currency.getCurrencyCode().equals(code)) {
        for (Locale locale : Locale.getAvailableLocales()) {
          symbols.add(currency.getSymbol(locale));
        }
      }
    }
    return symbols;
  }
}
