<resources>
  <!-- Everywhere -->
  <string name="app_name">offpay</string>
  <string name="back">Back</string>
  <string name="ok">OK</string>
  <string name="done">Done</string>
  <string name="next">Next</string>
  <string name="cancel">Cancel</string>
  <string name="try_again">Try again</string>
  <string name="on">On</string>
  <string name="off">Off</string>
  <string name="online">Online</string>
  <string name="offline">Offline</string>
  <string name="problem">That did not work</string>
  <string name="not_done">Not done</string>
  <string name="asking_bank">Asking the bank…</string>
  <string name="qr_code">QR code</string>
  <string name="copied">Copied</string>
  <string name="delete_digit">Delete</string>

  <!-- Enrolment -->
  <string name="welcome_heading">Pay and get paid without signal</string>
  <string name="welcome_text">To start, you need the link from your bank, and signal once.</string>
  <string name="paste_link">Paste the link</string>
  <string name="scan_link">Scan the link</string>
  <string name="set_up">Set up</string>
  <string name="enrol_address">Is this your bank’s address?</string>
  <string name="enrol_text">The link works once. Keep your screen lock on: removing it also removes the wallet’s key.</string>
  <string name="set_up_wallet">Set up my wallet</string>
  <string name="screen_lock_needed">Screen lock needed</string>
  <string name="screen_lock_text">It protects your money. Choose a PIN or a pattern, and come back.</string>
  <string name="open_settings">Open settings</string>

  <!-- Home -->
  <string name="sell">Sell</string>
  <string name="pay">Pay</string>
  <string name="more">More</string>
  <string name="sold_today">Sold today</string>
  <string name="to_spend">To spend without signal</string>
  <string name="bluetooth_off">Tap to turn on Bluetooth for faster sales.</string>
  <string name="bluetooth_needed">Bluetooth needed</string>
  <string name="bluetooth_needed_text">Without it, the seller shows a code with the price, and you scan each other.</string>
  <string name="turn_on">Turn it on</string>
  <string name="stall_entry">Sell with a printed code</string>
  <string name="history">Takings and payments</string>
  <string name="scan_any">Scan any code</string>
  <string name="carry_entry">Hand payments to a phone with signal</string>
  <string name="relay_title">Carry payments by Bluetooth</string>
  <string name="relay_notification">Carrying payments to the bank</string>
  <string name="set_up_again">Set up again with a new link</string>
  <string name="wallet_number">Wallet %1$s</string>
  <string name="carry_title">Hand over</string>
  <string name="scan_their_codes">Scan their codes</string>
  <string name="carry_taken">Payments taken: %1$d. Receipts taken: %2$d.</string>

  <!-- Scanning -->
  <string name="scan">Scan</string>
  <string name="paste">Paste</string>
  <string name="no_camera">No camera?</string>
  <string name="camera_picture">Camera picture</string>
  <string name="camera_failed">The camera is not available.</string>
  <string name="camera_refused">Tap to allow the camera in the settings.</string>
  <string name="scan_hint_link">Point at the code from your bank.</string>
  <string name="scan_hint_request">Point at the seller’s code.</string>
  <string name="scan_hint_reply">Point at the customer’s code.</string>
  <string name="scan_hint_confirmation">Point at the seller’s confirmation.</string>
  <string name="scan_hint_any">Point at the other phone’s code.</string>

  <!-- Selling -->
  <string name="price_hint">Price</string>
  <string name="show_code">Show code</string>
  <string name="request_hint">Let the customer scan this.</string>
  <string name="cancel_sale">Cancel sale</string>
  <string name="scan_their_payment">Scan their payment</string>
  <string name="comparison_waiting">Ask the customer to tap Pay, and then “No camera?”.</string>
  <string name="comparison_seller_hint">The customer must see the same number:</string>
  <string name="accepted">Accepted</string>
  <string name="earlier_sale">Earlier sale</string>
  <string name="not_paid">Not paid</string>
  <string name="already_counted">Already counted</string>
  <string name="already_counted_text">Paid at %1$s. It is not new money.</string>
  <string name="different_sale">Different sale</string>
  <string name="different_sale_text">Paid at %1$s, for an earlier code.</string>
  <string name="still_due">%1$s is still due.</string>
  <string name="same_purchase_question">Is this the same purchase?</string>
  <string name="same_purchase">Same purchase</string>
  <string name="another_purchase">Another purchase</string>
  <string name="back_to_sale">Back to this sale</string>
  <string name="next_sale">Next sale</string>
  <string name="show_confirmation">Show confirmation code</string>
  <string name="confirmation_hint">The customer can scan this.</string>
  <string name="stall_title">Stall</string>
  <string name="stall_hint">Customers scan this and type the amount. Keep this screen open.</string>
  <string name="stall_result">%1$s %2$s\n%3$s</string>
  <string name="print_code">Code to print</string>
  <string name="print_hint">Take a screenshot, and print it.</string>
  <string name="customer">Customer %1$s</string>
  <string name="payer_and_time">%1$s, %2$s</string>

  <!-- Paying -->
  <string name="amount_hint">How much do you pay?</string>
  <string name="offer_hint">Name verified by the bank.\nA payment cannot be cancelled.</string>
  <string name="pay_amount">Pay %1$s</string>
  <string name="too_little_money">This phone can pay at most %1$s.</string>
  <string name="earlier_reply">You paid %1$s here at %2$s. Same purchase? Tap to show that code again.</string>
  <string name="comparison_question">Same number?</string>
  <string name="comparison_buyer_hint">Pay only if the seller’s phone shows it.</string>
  <string name="other_number">No, it is different</string>
  <string name="finding_seller">Finding the seller…</string>
  <string name="paying">Paying…</string>
  <string name="stay_close">Stay close to the seller’s phone.</string>
  <string name="show_code_instead">Show a code instead</string>
  <string name="stop_waiting">Stop waiting</string>
  <string name="reply_hint">Let the seller scan this.</string>
  <string name="scan_confirmation">Scan confirmation</string>
  <string name="paid">Paid</string>
  <string name="earlier_payment">Already paid</string>
  <string name="earlier_payment_text">%1$s now has your payment of %2$s. Nothing new was paid.</string>
  <string name="nothing_paid">Nothing was paid</string>
  <string name="seller_not_found">The seller’s phone did not answer. It must be close, and selling.</string>
  <string name="seller_busy">The seller is serving another customer.</string>
  <string name="sale_closed">The seller no longer offers this sale.</string>
  <string name="amount_refused">The seller does not take this amount.</string>
  <string name="purchase_cancelled">The purchase was stopped.</string>

  <!-- History -->
  <string name="today">Today</string>
  <string name="day_before">Day before</string>
  <string name="day_after">Day after</string>
  <string name="older_payments">Earlier that day</string>
  <string name="takings_pending">%1$s is still on its way to the bank.</string>
  <string name="takings_refunded">After refunds of %1$s.</string>
  <string name="payment_entry">%1$s\n%2$s · %3$s</string>
  <string name="sale">Sale</string>
  <string name="purchase">Purchase</string>
  <string name="show_code_again">Show the code again</string>
  <string name="rejected_notice">The bank rejected sales of %1$s.</string>
  <string name="decline_notice">%1$s declined a payment. Tap to refund %2$s.</string>
  <string name="unconfirmed">Unconfirmed</string>
  <string name="unconfirmed_text">The seller has not confirmed it. It cannot be cancelled.</string>
  <string name="pending">Pending</string>
  <string name="pending_text">Accepted. It settles when any phone takes it to the bank.</string>
  <string name="settled">Settled</string>
  <string name="settled_text">The money has moved.</string>
  <string name="not_scanned">Not scanned</string>
  <string name="not_scanned_text">The bank has paid you, but you never saw this payment. Refund it if the customer got nothing.</string>
  <string name="rejected">Rejected</string>
  <string name="rejected_text">The bank has rejected it. No money has moved.</string>
  <string name="rejected_fraud">The customer spent the same money twice. Ask your bank about compensation.</string>
  <string name="rejected_late">It reached the bank too late. No money has moved.</string>
  <string name="unresolved">Unknown</string>
  <string name="unresolved_text">Your bank statement shows whether it settled.</string>
  <string name="declined">Declined</string>
  <string name="decline_text">%1$s The money returns to the customer’s bank balance.</string>
  <string name="decline_mismatch">The payment does not match the sale.</string>
  <string name="decline_already_paid">Someone else has paid this sale.</string>
  <string name="decline_signature">The signature is invalid or out of date. Both phones should get signal once.</string>
  <string name="decline_not_covered">The bank does not cover this payment.</string>
  <string name="decline_expired">The money has expired, or the date on a phone is wrong.</string>
  <string name="decline_double_spend">This money was spent before.</string>
  <string name="decline_limit">It is over the seller’s limit for one customer.</string>
  <string name="decline_cancelled">The sale was cancelled.</string>
  <string name="decline_denied">The bank has stopped this money.</string>
  <string name="refunded">Refunded</string>
  <string name="partly_refunded">Partly refunded</string>
  <string name="refunded_text">%1$s is back in the customer’s bank balance.</string>
  <string name="refund">Refund</string>
  <string name="refund_part">Refund a part</string>
  <string name="refund_all">Refund all</string>
  <string name="refund_hint">At most %1$s</string>
  <string name="refund_text">It goes from your bank balance to the customer’s. This needs signal.</string>
  <string name="refund_amount">Refund %1$s</string>
  <string name="refund_done">Refunded %1$s.</string>
  <string name="refund_repeated">Your earlier refund of %1$s went through. It was paid only once.</string>

  <!-- Money -->
  <string name="money_title">Money</string>
  <string name="load_money">Load money</string>
  <string name="load">Load</string>
  <string name="load_hint">From your bank balance. This needs signal.</string>
  <string name="load_done">Loaded %1$s.</string>
  <string name="load_repeated">Your earlier load of %1$s went through. It was loaded only once.</string>
  <string name="usable_until">Usable until %1$s.</string>
  <string name="unusable_money">Another %1$s cannot be spent here, and returns to your bank balance.</string>
  <string name="bank_balance">Bank balance</string>
  <string name="balance_text">Your bank balance is %1$s.</string>
  <string name="balance_at_least">Your bank balance is at least %1$s.</string>
  <string name="unload">Unload</string>
  <string name="unload_all">Unload all</string>
  <string name="unload_text">It returns to your bank balance. This needs signal.</string>
  <string name="unload_done">Unloaded %1$s.</string>

  <!-- Failures -->
  <string name="error_link">That is not a complete link from your bank. Copy all of it.</string>
  <string name="error_link_used">This link is used, expired or mistyped. Ask your bank for a new one.</string>
  <string name="error_other_wallet">This link is for another wallet than the one on this phone.</string>
  <string name="error_code">That is not an offpay code, or a part of it is missing.</string>
  <string name="error_request">This code cannot be paid. It is your own, out of date, or from another bank.</string>
  <string name="error_other_phone">This code is meant for another phone.</string>
  <string name="error_already_paid">This sale is paid already.</string>
  <string name="error_currency">The bank has changed its currency. Both phones need signal once.</string>
  <string name="error_needs_signal">This phone needs signal once before it can do that.</string>
  <string name="error_no_money">This phone has too little money. Load some when you have signal.</string>
  <string name="error_balance">Your bank balance is too low.</string>
  <string name="error_limit">That amount is over the bank’s limit.</string>
  <string name="error_frozen">The bank has stopped this wallet. Please contact it.</string>
  <string name="error_not_permitted">Only the owner’s phone can do that.</string>
  <string name="error_not_refundable">The bank cannot refund this payment now.</string>
  <string name="error_load_unknown">An earlier load was interrupted. Check your bank balance before you load again.</string>
  <string name="error_network">The bank did not answer. Try again with signal: nothing is done twice.</string>
  <string name="error_busy">The bank is busy. Try again later: nothing is done twice.</string>
  <string name="error_certificate">The bank’s identity could not be checked. Check the phone’s date, or try another network.</string>
  <string name="error_key_locked">Enter your screen lock to use the wallet.</string>
  <string name="error_key_lost">This phone’s key no longer works. Ask your bank for a new link.</string>
  <string name="error_other">Please tell your bank: %1$s</string>

  <plurals name="sale_count">
    <item quantity="one">%1$d sale</item>
    <item quantity="other">%1$d sales</item>
  </plurals>
  <plurals name="carry_hint">
    <item quantity="one">Let the other phone scan this code.</item>
    <item quantity="other">Let the other phone scan all %1$d codes.</item>
  </plurals>
</resources>
