openapi: 3.1.0
info:
  title: Lodestar
  version: "1"
  description: >
    Writes, lookups, scans and change streams, on the HTTP port of any node. Decimals, dates,
    timestamps (ISO 8601) and UUIDs are strings, and bytes are base64. An ARRAY is an array, and
    a MAP or a ROW is an object.
servers:
  - url: http://127.0.0.1:7480
security:
  - token: []
  - certificate: []
  - {}
paths:
  /v1/tables:
    get:
      operationId: listTables
      summary: Lists the tables that the caller may read or write.
      responses:
        "200":
          description: The tables, by name.
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: describeTable
      summary: Returns a table's definition.
      responses:
        "200":
          description: The definition.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/alter:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: alterTable
      summary: Makes one change to a table's definition. Needs the admin permission.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              maxProperties: 2
              dependentRequired: {confirm: [ttl]}
              additionalProperties: false
              properties:
                ttl: {type: string, description: "The time after its last write at which a row expires, or forever.", examples: [15m]}
                confirm: {type: boolean, description: Confirms a shorter ttl of a table that has been written.}
                add_column: {type: string, examples: ["note STRING"]}
                drop_column: {type: string}
                name: {type: string, description: The new name of the table.}
                replicas: {type: integer, minimum: 1, maximum: 7}
                rename_columns:
                  description: The new names by the current ones. All change at once.
                  type: object
                  additionalProperties: {type: string}
                widen_column:
                  description: One column's name and its new type.
                  type: object
                  additionalProperties: {type: string, examples: [BIGINT]}
      responses:
        "200":
          description: The new definition.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/write:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/timeout"}, {$ref: "#/components/parameters/priority"}]
    post:
      operationId: write
      summary: Applies one operation or atomic batch. Needs the write permission.
      parameters:
        - name: Idempotency-Key
          in: header
          description: >
            Identifies one write of this caller, and states its creation time: a UUIDv7, or TIME/NAME such as
            2027-01-10T08:30:00Z/order-1041. It must be the same on every retry. A repetition, on any node,
            has no effect and gets the original result; a different write gets status 400. The row's bucket
            remembers the key for the server's session.timeout after that time. A key whose result may have
            expired or been lost with a node gets status 504, and is not applied again.
          schema: {type: string, minLength: 1, maxLength: 255}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - allOf: [{$ref: "#/components/schemas/OperationFields"}]
                  properties:
                    returning: {type: boolean, description: Whether the result of an upsert or update has its row. Needs the read permission.}
                  unevaluatedProperties: false
                - $ref: "#/components/schemas/Batch"
      responses:
        "200":
          description: The outcome is durable on a majority of the bucket's replicas.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WriteResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/multi-write:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/timeout"}, {$ref: "#/components/parameters/priority"}]
    post:
      operationId: multiWrite
      summary: Applies many independent operations or batches, each bucket's in order. Needs the write permission.
      parameters:
        - name: Idempotency-Key
          in: header
          description: >
            As for write, with one key for each index of the array. The writes are then unordered,
            so two of them must not have the same primary key.
          schema: {type: string, minLength: 1, maxLength: 255}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 1000
              items:
                oneOf:
                  - $ref: "#/components/schemas/Operation"
                  - $ref: "#/components/schemas/Batch"
      responses:
        "200":
          description: One result per write, in order. Check each status.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/WriteResult"
                        - $ref: "#/components/schemas/WriteFailure"
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions:
    parameters: [{$ref: "#/components/parameters/timeout"}, {$ref: "#/components/parameters/priority"}]
    post:
      operationId: commitTransaction
      summary: Applies operations on any rows of any tables in order, all or none. Needs the write permission on each table.
      description: An error that one operation causes starts with its index, as in ops[2].
      parameters:
        - name: Idempotency-Key
          in: header
          description: As for write. Repeat the transaction unchanged, since one on other rows may not notice that its key has been used.
          schema: {type: string, minLength: 1, maxLength: 255}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200":
          description: The outcome is durable, and every change is visible.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TransactionResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cut:
    get:
      operationId: findCut
      summary: Returns a position in each of some tables. Needs the read permission on each.
      parameters:
        - {name: tables, in: query, required: true, explode: false, schema: {type: array, minItems: 1, maxItems: 100, items: {type: string}}}
      responses:
        "200":
          description: >
            Together the positions have each transaction whole or not at all, and every write that was acknowledged
            before the request. Each serves as the as_of of a scan, and as the from or to of a stream.
          content:
            application/json:
              schema:
                type: object
                required: [positions]
                properties:
                  positions:
                    type: array
                    items:
                      type: object
                      required: [table, position]
                      properties:
                        table: {type: string}
                        position: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/lookup:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/timeout"}, {$ref: "#/components/parameters/priority"}]
    post:
      operationId: lookup
      summary: Returns the row of one primary key. Needs the read permission.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Row"}
      responses:
        "200":
          description: The row, which reflects every acknowledged write to its key.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LookupResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/multi-get:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/timeout"}, {$ref: "#/components/parameters/priority"}]
    post:
      operationId: multiGet
      summary: Returns the rows of many primary keys. Needs the read permission.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Row"}}
      responses:
        "200":
          description: One result per key, in order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/LookupResult"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/scan-bucket-key:
    parameters: [{$ref: "#/components/parameters/table"}, {$ref: "#/components/parameters/timeout"}, {$ref: "#/components/parameters/priority"}]
    post:
      operationId: scanBucketKey
      summary: Returns a page of the rows that share a bucket key, from the index. Needs the read permission.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: after, in: query, description: The previous page's next., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Row"}
      responses:
        "200":
          description: At most limit rows and about 1 MiB, in a fixed order that is not that of the keys.
          content:
            application/json:
              schema:
                type: object
                required: [results, next]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/LookupResult"}}
                  next: {type: [string, "null"], description: Null on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/buckets:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      operationId: findBuckets
      summary: Returns the buckets of many bucket keys, whether or not they have rows. Needs the read permission.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Row"}}
      responses:
        "200":
          description: One bucket per key, in order.
          content:
            application/json:
              schema:
                type: object
                required: [buckets]
                properties:
                  buckets: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/scan:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: scan
      summary: Streams the rows, now or at an earlier position. Needs the read permission.
      parameters:
        - name: as_of
          in: query
          description: A time, a stream's position, or BUCKET:OFFSET,... for only those buckets, just after those changes.
          schema: {type: string}
        - name: where
          in: query
          schema: {type: string, examples: ["stock < 5 AND state = 'open'"]}
        - $ref: "#/components/parameters/columns"
        - $ref: "#/components/parameters/buckets"
      responses:
        "200":
          description: One row per line. A failure cuts the connection before the final chunk.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/Row"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/changes:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: readChanges
      summary: Streams the changes, each bucket's in offset order. Needs the read permission.
      parameters:
        - name: from
          in: query
          description: earliest, latest, snapshot, a time, or BUCKET:OFFSET,... for only those buckets.
          schema: {type: string, default: earliest}
        - name: to
          in: query
          description: A position, such as that of a cut, before whose offsets the stream ends.
          schema: {type: string}
        - name: reader
          in: query
          description: Starts at this named reader's offsets, and at from in the buckets without one. It commits nothing.
          schema: {type: string}
        - name: follow
          in: query
          description: Whether to wait for new changes instead of stopping at the current end.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/columns"
        - $ref: "#/components/parameters/buckets"
      responses:
        "200":
          description: >
            One change or position per line. A position precedes the first change, follows the last,
            and recurs every few seconds. A failure cuts the connection before the final chunk, and so
            does the setting http.stream-duration for a stream that follows.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Change"
                  - $ref: "#/components/schemas/Position"
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/erasure-status:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: getErasureStatus
      summary: Tells how far replaced values have left all files. Needs the admin permission.
      description: A table without a retention gets status 409.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [erased_before, deadline, meets_deadline, obstacles, exclusions]
                properties:
                  erased_before:
                    type: [string, "null"]
                    format: date-time
                    description: No file has a value that was deleted, overwritten or dropped before this time. Null if no time can be proven.
                  deadline: {type: string, format: date-time, description: "Now, less the retention and the erasure time."}
                  meets_deadline: {type: boolean}
                  obstacles: {type: array, items: {type: string}, description: What holds `erased_before` back.}
                  exclusions: {type: array, items: {type: string}, description: Known copies that it does not cover.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/readers:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      operationId: listReaders
      summary: Lists the named readers. Needs the read permission.
      responses:
        "200":
          description: The readers, by name.
          content:
            application/json:
              schema:
                type: object
                required: [readers]
                properties:
                  readers: {type: array, items: {$ref: "#/components/schemas/Reader"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/readers/{reader}:
    parameters:
      - $ref: "#/components/parameters/table"
      - {name: reader, in: path, required: true, schema: {type: string}}
    put:
      operationId: commitPosition
      summary: Advances the buckets of a position. Needs the read permission; the first committer owns the reader.
      description: A lower offset, or a position of another generation, gets status 409.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Position"}
      responses:
        "200":
          description: The position is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Position"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteReader
      summary: Forgets a reader. Needs the admin permission.
      parameters: [{$ref: "#/components/parameters/generation"}]
      responses:
        "200": {description: The reader does not exist.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/readers/{reader}/fence:
    parameters:
      - $ref: "#/components/parameters/table"
      - {name: reader, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/generation"
    post:
      operationId: fenceReader
      summary: Starts a new generation, so that earlier workers cannot commit. For the reader's owner, or with the admin permission.
      responses:
        "200": {$ref: "#/components/responses/Generation"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/readers/{reader}/reset:
    parameters:
      - $ref: "#/components/parameters/table"
      - {name: reader, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/generation"
    post:
      operationId: resetReader
      summary: Fences the reader, and moves it to a position, to earliest or latest, or to a time. For the reader's owner, or with the admin permission.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Position"}
      responses:
        "200": {$ref: "#/components/responses/Generation"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}
    certificate: {type: mutualTLS}
  parameters:
    table: {name: table, in: path, required: true, schema: {type: string}}
    priority:
      name: priority
      in: query
      description: With low, the request gets the capacity that others leave.
      schema: {type: string, enum: [normal, low], default: normal}
    timeout:
      name: timeout
      in: query
      description: The time within which the node answers, from 10ms to 30s. A request that cannot start in time gets status 503.
      schema: {type: string, default: 30s, example: 2s}
    generation:
      name: generation
      in: query
      description: The reader's current generation. Any other gets status 409.
      schema: {type: integer, format: int64, minimum: 0, default: 0}
    buckets:
      name: buckets
      in: query
      description: Reads only these buckets.
      explode: false
      schema: {type: array, minItems: 1, items: {type: integer, minimum: 0}}
    columns:
      name: columns
      in: query
      explode: false
      schema: {type: array, items: {type: string}}
  responses:
    Generation:
      description: The reader's position in its new generation.
      content:
        application/json:
          schema:
            type: object
            required: [position, generation]
            properties:
              position: {type: string}
              generation: {type: integer, format: int64}
    Error:
      description: >
        400 invalid input, 401 not authenticated, 403 not permitted, 404 no such table, 413 too large,
        429 over the quota and 503 unavailable all mean that the request had no effect. After 504, or no response, a
        write may have taken effect; repeat it with the same Idempotency-Key.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {type: string}
  schemas:
    Row:
      type: object
      description: Values by column name.
      additionalProperties: {type: [string, number, boolean, "null"]}
    Operation:
      allOf: [{$ref: "#/components/schemas/OperationFields"}]
      unevaluatedProperties: false
    OperationFields:
      type: object
      description: An upsert has row; an update has key, set, add, max and min; a delete has key.
      required: [op]
      properties:
        op: {enum: [upsert, update, delete]}
        row: {$ref: "#/components/schemas/Row"}
        key: {$ref: "#/components/schemas/Row"}
        set: {$ref: "#/components/schemas/Row"}
        add: {$ref: "#/components/schemas/Row"}
        max: {$ref: "#/components/schemas/Row", description: Each column keeps the higher of its value and this one.}
        min: {$ref: "#/components/schemas/Row", description: Each column keeps the lower of its value and this one.}
        if: {type: string, examples: ["stock >= 2"]}
        if_version: {type: integer, format: int64, minimum: 0}
        if_exists: {type: boolean}
    Batch:
      type: object
      description: Applies whole or not at all. Its keys must share a bucket key.
      required: [op, ops]
      additionalProperties: false
      properties:
        op: {const: batch}
        ops: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Operation"}}
    Transaction:
      type: object
      required: [ops]
      additionalProperties: false
      properties:
        op: {const: transaction}
        ops:
          type: array
          minItems: 1
          maxItems: 100
          items:
            allOf: [{$ref: "#/components/schemas/OperationFields"}]
            required: [table]
            properties:
              table: {type: string}
            unevaluatedProperties: false
    TransactionResult:
      type: object
      required: [status]
      properties:
        status: {enum: [applied, condition_failed, not_found]}
        failed_op: {type: integer, description: "Unless it applied, the index of an operation that failed."}
        results:
          type: array
          description: If it applied, the change of each operation, in their order.
          items:
            type: object
            required: [table, bucket, offset]
            properties:
              table: {type: string}
              bucket: {type: integer}
              offset: {type: integer, format: int64}
    WriteResult:
      type: object
      required: [status, bucket, offset]
      properties:
        status: {enum: [applied, condition_failed, not_found]}
        bucket: {type: integer}
        offset: {type: [integer, "null"], format: int64}
        row: {$ref: "#/components/schemas/Row", description: "With returning, the row that an applied write has left."}
        failed_op: {type: integer, description: The index of the first operation that failed in a batch of several.}
    WriteFailure:
      type: object
      description: A rejected write had no effect. An unknown one took effect at most once.
      required: [status, error]
      properties:
        status: {enum: [rejected, unknown]}
        error: {type: string}
    Reader:
      type: object
      required: [name, position, generation, lag, committed_at, owner]
      properties:
        name: {type: string}
        position: {type: string}
        generation: {type: integer, format: int64}
        lag: {type: [integer, "null"], format: int64, description: The changes after the position; null if a leader did not answer.}
        committed_at: {type: string, format: date-time}
        owner: {type: [string, "null"]}
    LookupResult:
      type: object
      required: [row, bucket, version]
      properties:
        row: {oneOf: [{$ref: "#/components/schemas/Row"}, {type: "null"}]}
        bucket: {type: integer}
        version: {type: [integer, "null"], format: int64}
    Change:
      type: object
      required: [bucket, offset, timestamp, op, before, after]
      properties:
        bucket: {type: integer}
        offset: {type: integer, format: int64}
        timestamp: {type: string, format: date-time}
        op: {enum: [insert, update, delete]}
        before: {oneOf: [{$ref: "#/components/schemas/Row"}, {type: "null"}]}
        after: {oneOf: [{$ref: "#/components/schemas/Row"}, {type: "null"}]}
        expired: {const: true, description: Only in a delete of a row that has outlived the table's TTL.}
    Position:
      type: object
      required: [position]
      properties:
        position:
          type: string
          description: The value of from that continues after the lines above.
          examples: ["0:12,1:7,table:5f0c1a52-7c1e-4b7a-9d43-0e6f2b8a91c4,epoch:0"]
    Table:
      type: object
      required: [name, buckets, replicas, primary_key, bucket_key, columns, options, uuid]
      properties:
        name: {type: string}
        buckets: {type: integer}
        replicas: {type: integer}
        primary_key: {type: array, items: {type: string}}
        bucket_key: {type: array, items: {type: string}}
        columns: {type: array, items: {type: string, examples: ["stock BIGINT NOT NULL"]}}
        options: {type: object, additionalProperties: {type: string}}
        uuid: {type: string, format: uuid}
