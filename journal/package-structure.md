# Package layers and the client's API

## The server

Eleven of the 17 packages formed one cycle. Few edges caused it: nine packages took `NodeContext` from `node`, which assembles them, and
`config` took one enum from `replication`. Six moved classes and explicit parameters for `ClockSynchronizer` removed it (1317dba9).

Giving every service a narrow context of its own was rejected, unbuilt: it adds a record per package and removes no further edge.
A total order of the packages was rejected too. Six layers with no cycle inside them say more, and need no edit for an edge between two services.

## The client

Streams and scans kept their documented packages, so their implementation moved to `client.internal` instead (5528bf70).
The server, the command line and the tests still need a table's context. The options:

| Option | Result |
|---|---|
| `module-info.java` with qualified exports | Not built. It binds only the module path, and Flink and the examples use the class path. |
| `Table` and `Lodestar` as interfaces, and a cast | Not built. It doubles about 30 method declarations. |
| An accessor that `Table` registers when it loads | Not built. It is mutable global state. |
| `ClientInternals` reads the private fields through a `VarHandle` | Chosen. A renamed field fails at its first use, which most tests reach. |

`ChangeStream` and `NamedReaders` did become interfaces, because their public factories took a `TableContext`, and
their implementations use package-private classes.

The signatures expose 23 types of other modules. `ClientApiTest` lists them, so that one more is a deliberate change. It does not follow
those types' own signatures, and the Javadoc does not cover them.

## Repetition

A search for six equal or same-shaped lines found 722 pairs, nearly all of them field lists and constructors. A search for equal token
sequences, which line wrapping does not hide, found the two real ones: a second ISO time parser and a second copy of `Futures.callBlocking`.
