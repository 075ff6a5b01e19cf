# A heavy branch

**The problem.** A branch of over about 250 sensors collapsed in a storm. Its messages took several fragments, its relays
ran out of messages, whole rounds were dropped, the base lost the history, and the refresh took still more fragments.
