# 1249. A store without conditional writes had objects replaced

**Found by** an independent tester, from the code. On a store that ignores `If-None-Match`, a test showed a writer replacing a rival log without a word.

**Cause.** Only the store's refusal told the writer that a name was taken.

**Fix.** It asks for the object first. The condition now matters only if two writers race for one name. Refusing such a store was rejected, as that would stop archives that work.

**Test.** `a_store_that_ignores_conditional_writes_has_no_rival_replaced`.

**Cost.** One more request for each object.
