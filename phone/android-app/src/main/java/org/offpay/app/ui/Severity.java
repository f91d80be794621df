package org.offpay.app.ui;

import org.offpay.app.R;

/**
 * The meaning of a result. Each has its own icon, so that nobody depends on telling colors apart.
 */
public enum Severity {
  SUCCESS(R.color.success, R.color.background, R.drawable.success),
  NEUTRAL(R.color.surface, R.color.text, R.drawable.success),
  PENDING(R.color.surface, R.color.text, R.drawable.pending),
  WARNING(R.color.warning, R.color.text, R.drawable.warning),
  FAILURE(R.color.failure, R.color.background, R.drawable.failure);

  final int backgroundColorId;
  final int textColorId;
  final int iconId;

  Severity(int backgroundColorId, int textColorId, int iconId) {
    this.backgroundColorId = backgroundColorId;
    this.textColorId = textColorId;
    this.iconId = iconId;
  }
}
