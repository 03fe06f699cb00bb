# `IMPORT DATABASE` fails on the output of `EXPORT DATABASE`

Status: fixed.

- **Found by** a developer (a model), as a lead.
- **Symptom:** If the cluster had a table: `Table Macro Function with name "NAME_as_of" already exists`.
- **Cause:** The export contained the views and macros that `sql` defines for the cluster's tables in every run.
- **Fix:** The command removes them from the export's `schema.sql`. Delete them by hand from an earlier export.
- **Rejected:** Temporary views, which are not exported. They would silently hide a script's own table of the same name.
- **Test:** `SqlAndImportIT.importsAnExportedDatabase`.
- **Cost:** None.
