# A simulated client reports a lost column

Status: open.

- **Found by** simulator seed 55007094 on d2bfffa8.
- **Trigger:** A column is added, and nodes are declared lost (seen once, in the simulator).
- **Symptom:** A client's writes fail with "lost an added column" where the checker expects success.
- **Cause:** Not diagnosed yet; the checker may be wrong.
- **Test:** None yet.
