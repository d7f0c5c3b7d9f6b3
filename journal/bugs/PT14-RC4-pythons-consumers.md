# PT14, RC4: a Python consumer never stopped, and an empty pop failed

Found by independent tests. `from_thread` did not hear that its handler was cut short. An empty pop that had been repeated counted as a lost lease.

**Fix.** `from_thread` cancels its request and raises the cancel once. Such a pop is made anew, with the time-out that it had reached.

**Test.** `test_a_handler_that_waits_in_from_thread_is_cut_short`, `test_an_empty_queue_is_empty_however_often_the_link_breaks`.
