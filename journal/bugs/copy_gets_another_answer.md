# Open: a copy can get another answer

`copy_gets_another_answer`. Found by an independent model, testing client histories. No fix is possible within the requirements.

After a key revocation, a copy gets a receipt under another key. After retention it gets `retired`.

Each receipt has its own decision time, so repeating all of them for ever needs storage that grows with every payment, and state must be
bounded. A revoked key's signature proves nothing, so repeating those bytes would give the payee no receipt. What holds: the money never
moves again, and the outcome and its time stay the same during retention.
