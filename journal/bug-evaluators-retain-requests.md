# Evaluators retain their last request

Status: open.

- **Found by** an independent tester (a model) of the core.
- **Trigger:** About 50 tables with different schemas each get a batch of 3 MB, on a node with 512 MiB.
- **Symptom:** The heap is exhausted.
- **Cause:** By reading, each schema's `Evaluator` keeps its last request frame and row, outside the budget.
- **Test:** None yet.
