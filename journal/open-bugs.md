# The bugs that are still open

The README says [what a user would see](../README.md#known-issues). Each test that shows one is marked `should_panic`, under a comment with its label and its cause.
