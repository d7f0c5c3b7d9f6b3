# Python's tests failed on a crowded core

The suite ran in 8 and then 16 copies on one core, and 5 of the 24 failed. Neither cause was in the product.

- `test_writes_apply_once_though_responses_are_lost_and_tasks_canceled` compared the sum of its canceled adds with 100. A cancel arrives with its request, so in four runs none had applied, and the key was absent.
  That is a right outcome. The sum was also too weak, since one add that applied twice stayed below it. Each canceled add now has its own key, which must be absent or 1, and as many again are canceled later.
- pytest cleans up a folder that all of its runs on a machine share. It leaked a handle there in one run, and warnings are errors. The suite now has a folder of its own.
