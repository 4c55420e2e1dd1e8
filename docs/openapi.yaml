openapi: 3.1.0
info:
  title: Tallow
  version: 0.8.0
  description: >-
    A clearing bank for anonymous digital cash. It speaks Cashu, with spend ids, receipts and treasury notes added.
    protocol.md gives the limits, the error codes and the hashes, and treasury.md how money goes in and out.
    On any path, an HTTP/1.1 request whose head cannot be read gets the response `Refused`, with the code 10000, and an
    HTTP/2 request whose headers are past their limit gets 431 with no body.
    Every answer has `Cache-Control: no-store`.
    With the query `?bank`, a 200 or a 400 that is a JSON object with members has one more, which the schemas leave out:
    `bank`, the `pubkey` of `/v1/info`.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - { url: "http://127.0.0.1:3338", description: The first gateway of `tallow dev`. }
security: []

paths:
  /v1/info:
    get:
      operationId: info
      summary: Describe the bank (NUT-06).
      responses:
        "200":
          description: The bank and the NUTs that it supports.
          content: { application/json: { schema: { $ref: "#/components/schemas/Info" } } }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/time:
    get:
      operationId: time
      summary: Read the time by which locks open and keysets expire.
      responses:
        "200":
          description: Log time, as the gateway last heard it.
          content:
            application/json:
              schema:
                type: object
                required: [time, current]
                additionalProperties: false
                properties:
                  time: { type: integer, description: Seconds since 1970. }
                  current: { type: boolean, description: "False if it could not ask just now, or the bank is in doubt of the time. The time may then be far behind, so date no lock by it." }
                  lag: { type: integer, description: "Present while log time is catching up: the seconds that it is behind. Add it when dating a lock." }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/keysets:
    get:
      operationId: keysets
      summary: List the keysets that are not archived (NUT-02).
      parameters:
        - name: Client-version
          in: header
          description: Nutshell sends it. If it is present, the keyset that is still to come is left out.
          schema: { type: string }
      responses:
        "200":
          description: The keysets, oldest first. Exactly one is active.
          content:
            application/json:
              schema:
                type: object
                required: [keysets]
                additionalProperties: false
                properties:
                  keysets:
                    type: array
                    items: { $ref: "#/components/schemas/Keyset", unevaluatedProperties: false }
                  generation:
                    type: integer
                    description: It rises with each recovery, which may have lost outputs. Never sent with `Client-version`.
                  current:
                    const: false
                    description: Present if no signer has confirmed the list, so that the newest keysets may be missing. Never sent with `Client-version`.
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/keys:
    get:
      operationId: activeKeys
      summary: Get the keys of the active keyset (NUT-01).
      responses:
        "200": { $ref: "#/components/responses/Keys" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/keys/{id}:
    get:
      operationId: keys
      summary: Get the keys of a listed keyset (NUT-01).
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/KeysetId" } }
      responses:
        "200": { $ref: "#/components/responses/Keys" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/keys/archived/{id}:
    get:
      operationId: archivedKeys
      summary: Get the keys of a keyset even if it is archived, to unblind the answer to a late retry.
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/KeysetId" } }
      responses:
        "200":
          description: The key of each amount.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                additionalProperties: false
                properties:
                  keys:
                    type: object
                    minProperties: 64
                    propertyNames: { pattern: "^[0-9]+$" }
                    additionalProperties: { $ref: "#/components/schemas/Point" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/swap:
    post:
      operationId: swap
      summary: Spend inputs and sign outputs, all or nothing (NUT-03).
      description: The same inputs and outputs always get the same signatures, so it is safe to send again.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Swap" }
      responses:
        "200": { $ref: "#/components/responses/Signed" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/swaps:
    post:
      operationId: swaps
      summary: Make many independent swaps.
      description: Each result is what `/v1/swap` would give that swap. A 400 for the whole batch says nothing of any swap.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [swaps]
              properties:
                swaps: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Swap" } }
      responses:
        "200":
          description: A result for each swap, in order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [status, body]
                      properties:
                        status: { type: integer, enum: [200, 400, 503] }
                        body: { description: The body of the response of `/v1/swap` with that status. }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/swaps/binary:
    post:
      operationId: binarySwaps
      summary: The same as `/v1/swaps`, in about a third of the bytes.
      description: |
        The encoding is Borsh. Numbers are little-endian, and sizes are in bytes. A list is a count (4) and then its items.
        Bytes, and text in UTF-8, are a list of bytes. `X?` is the byte 0, or the byte 1 and then X.
      requestBody:
        required: true
        description: |
          A list of up to 1,000 swaps, each as bytes, so that one which cannot be read spoils no other.

          | Part | Is |
          |---|---|
          | Swap | A list of inputs, a list of outputs, sale? |
          | Input | The byte 0, keyset id (33), amount (8), secret as text, the byte 0 and C (33), or 1 and a note (64), or 2, C and r (32), witness as text? |
          | Output | The byte 0, keyset id (33), amount (8), B_ (33) |
          | Sale | Name (32), expiry (8)?, a list of more names |
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: |
            A list of results in the order of the swaps, each a status (2) and bytes. With 200 the bytes are C_ (33), e (32) and
            s (32) for each output. With 400 or 503 they are the JSON that `/v1/swap` would give.
          content:
            application/octet-stream: {}
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/checkstate:
    post:
      operationId: checkState
      summary: Say which coins are spent, and by which spend (NUT-07).
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [Ys]
              properties:
                Ys: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Point" } }
                keyset: { $ref: "#/components/schemas/KeysetId", description: Look in this keyset alone. }
                receipts: { type: boolean, default: false, description: Add a receipt for each spent coin. }
      responses:
        "200":
          description: A state for each Y, in order.
          content:
            application/json:
              schema:
                type: object
                required: [states]
                additionalProperties: false
                properties:
                  states: { type: array, items: { $ref: "#/components/schemas/State" } }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/restore:
    post:
      operationId: restore
      summary: Sign again the outputs that a swap has paid for (NUT-09).
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [outputs]
              properties:
                outputs:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [id, B_]
                    properties:
                      id: { $ref: "#/components/schemas/KeysetId" }
                      amount: { description: Ignored. }
                      B_: { $ref: "#/components/schemas/Point" }
      responses:
        "200":
          description: The outputs that were paid for, in order and with their true amounts, and a signature for each.
          content:
            application/json:
              schema:
                type: object
                required: [outputs, signatures]
                additionalProperties: false
                properties:
                  outputs: { type: array, items: { $ref: "#/components/schemas/Output" } }
                  signatures: { type: array, items: { $ref: "#/components/schemas/BlindSignature" } }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/sales:
    post:
      operationId: sales
      summary: Say which names of sales a swap has used.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sales]
              properties:
                sales:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [sale]
                    properties:
                      sale: { $ref: "#/components/schemas/Hex32" }
                      sale_expiry: { $ref: "#/components/schemas/SaleExpiry" }
      responses:
        "200":
          description: A state for each name, in order. TOO_OLD means that its expiry has passed and the bank has no record.
          content:
            application/json:
              schema:
                type: object
                required: [states]
                additionalProperties: false
                properties:
                  states: { type: array, items: { enum: [USED, UNUSED, TOO_OLD] } }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/mint/quote/treasury:
    post:
      operationId: newMintQuote
      summary: Ask to deposit money (NUT-04).
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [amount, unit, pubkey]
              properties:
                amount: { type: integer, minimum: 1 }
                unit: { type: string }
                pubkey: { $ref: "#/components/schemas/Point", description: "Locks the quote (NUT-20). Without it the answer is code 20009." }
      responses:
        "200": { $ref: "#/components/responses/MintQuote" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/mint/quote/treasury/{quote}:
    get:
      operationId: mintQuote
      summary: Get the state of a mint quote.
      parameters:
        - { name: quote, in: path, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/MintQuote" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/mint/treasury:
    post:
      operationId: mint
      summary: Turn a paid deposit into coins.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [quote, outputs]
              properties:
                quote: { type: string }
                outputs: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Output" } }
                signature: { $ref: "#/components/schemas/Schnorr", description: For a locked quote. }
      responses:
        "200": { $ref: "#/components/responses/Signed" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/melt/quote/treasury:
    post:
      operationId: newMeltQuote
      summary: Ask to pay money out (NUT-05).
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [unit, request]
              properties:
                amount: { type: integer, minimum: 1, description: Needed unless the request names it. }
                unit: { type: string }
                request:
                  type: string
                  minLength: 1
                  description: The destination, of at most 140 bytes, by itself or as `payout1-AMOUNT-DESTINATION`.
      responses:
        "200": { $ref: "#/components/responses/MeltQuote" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/melt/quote/treasury/{quote}:
    get:
      operationId: meltQuote
      summary: Get the state of a melt quote.
      parameters:
        - { name: quote, in: path, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/MeltQuote" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/melt/refund/treasury:
    post:
      operationId: meltRefund
      summary: Get the state of a melt quote that the wallet made itself, and its refund's quote if it is paid.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [quote, secret]
              properties:
                quote: { type: string }
                secret: { type: string, description: "The 32 bytes that the quote's nonce was made from.", pattern: "^[0-9a-fA-F]{64}$" }
      responses:
        "200": { $ref: "#/components/responses/MeltQuote" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/melt/treasury:
    post:
      operationId: melt
      summary: Turn coins into a payout, and change (NUT-08).
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [quote, inputs]
              properties:
                quote: { type: string }
                inputs: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Input" } }
                outputs: { type: [array, "null"], description: "Blanks, whose amounts are ignored.", maxItems: 1000, items: { $ref: "#/components/schemas/Output" } }
      responses:
        "200": { $ref: "#/components/responses/MeltQuote" }
        "400": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/deposit:
    post:
      operationId: deposit
      summary: For the core system, report that a deposit request is paid.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request, payment, signature]
              properties:
                request: { type: string, description: Case and white space are ignored. }
                payment: { type: string, description: "The core system's id for the transfer, of 1 to 1,024 bytes." }
                challenge: { $ref: "#/components/schemas/Challenge" }
                signature: { $ref: "#/components/schemas/Schnorr" }
      responses:
        "200":
          description: It is committed. Unless the report has a challenge, the body is empty and the signature is in the header.
          headers: { Tallow-Signature: { schema: { $ref: "#/components/schemas/Schnorr" } } }
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                properties:
                  signature: { $ref: "#/components/schemas/Schnorr" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/cancel:
    post:
      operationId: cancel
      summary: For the core system, end a deposit that has not been minted.
      description: It is refused with 20002 if the deposit has been minted, and gets a 503 with the reason `unpaid` if none has been reported.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request, expiry, signature]
              properties:
                request: { type: string, description: The request as it was reported. }
                expiry: { type: integer, minimum: 0, description: "Seconds since 1970, judged by log time." }
                again: { type: boolean, description: "It was cancelled before, so record that even if a recovery has lost the deposit." }
                challenge: { $ref: "#/components/schemas/Challenge" }
                signature: { $ref: "#/components/schemas/Schnorr" }
      responses:
        "200":
          description: It is committed, and the bank has signed that.
          content:
            application/json:
              schema:
                type: object
                required: [signature]
                additionalProperties: false
                properties:
                  signature: { $ref: "#/components/schemas/Schnorr" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/mark:
    post:
      operationId: mark
      summary: For the core system, show the bank the last mark that it gave, and get a new one.
      description: A bank that has gone back to before that mark stops, and gives no answer.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [signature]
              properties:
                seen: { anyOf: [{ $ref: "#/components/schemas/Mark" }, { type: "null" }] }
                challenge: { $ref: "#/components/schemas/Challenge" }
                signature: { $ref: "#/components/schemas/Schnorr" }
      responses:
        "200":
          description: A mark that covers every answer that was given before the call.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Mark" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/deposits:
    post:
      operationId: deposits
      summary: For the core system, read the deposits after a number.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/FeedQuery" } } }
      responses:
        "200": { $ref: "#/components/responses/Deposits" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/payouts:
    post:
      operationId: payouts
      summary: For the core system, read the payouts after a number.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/FeedQuery" } } }
      responses:
        "200": { $ref: "#/components/responses/Payouts" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/doubtful:
    post:
      operationId: doubtfulPayouts
      summary: For the core system, read the payouts up to a number that were owed when history was lost.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/FeedQuery" } } }
      responses:
        "200": { $ref: "#/components/responses/Payouts" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/reject:
    post:
      operationId: reject
      summary: For the core system, give a payout that cannot be paid back to whoever melted.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [number, quote, expiry, signature]
              properties:
                number: { type: integer, minimum: 1 }
                quote: { type: string }
                expiry: { type: integer, minimum: 0 }
                again: { type: boolean, description: "It was rejected before, so give it back even if the melt is lost." }
                signature: { $ref: "#/components/schemas/Schnorr" }
      responses:
        "200":
          description: It is committed. The deposit feed lists the refund under this request.
          content:
            application/json:
              schema:
                type: object
                required: [request, signature]
                additionalProperties: false
                properties:
                  request: { type: string }
                  signature: { $ref: "#/components/schemas/Schnorr" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/redeem:
    post:
      operationId: redeem
      summary: For the treasury, swap coins that expired unspent, without a fee.
      description: The same inputs and outputs always get the same signatures, so it is safe to send again.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [inputs, outputs]
              properties:
                inputs: { $ref: "#/components/schemas/Swap/properties/inputs" }
                outputs: { $ref: "#/components/schemas/Swap/properties/outputs" }
                again: { type: boolean, description: "It has cleared before, and an accepted loss may have taken its record." }
                signature: { $ref: "#/components/schemas/Schnorr" }
      responses:
        "200": { $ref: "#/components/responses/Signed" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/keysets/expired:
    get:
      operationId: expiredKeysets
      summary: List the keysets whose coins can only be redeemed, including archived ones.
      responses:
        "200":
          description: The keysets, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [keysets]
                additionalProperties: false
                properties:
                  keysets:
                    type: array
                    items:
                      type: object
                      required: [id, revoked]
                      additionalProperties: false
                      properties:
                        id: { $ref: "#/components/schemas/KeysetId" }
                        revoked: { type: boolean, description: Its coins cannot be redeemed. }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/treasury/acknowledge:
    post:
      operationId: acknowledge
      summary: For the core system, take over the payouts up to a number.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [through, signature]
              properties:
                through: { type: integer, minimum: 0 }
                signature: { $ref: "#/components/schemas/Schnorr" }
      responses:
        "200": { $ref: "#/components/responses/Recorded" }
        "400": { $ref: "#/components/responses/Refused" }
        "403": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unknown" }

  /v1/ws:
    get:
      operationId: subscribe
      summary: Open a WebSocket for `proof_state` subscriptions (NUT-17).
      responses:
        "101": { description: The connection is now a WebSocket. }
        "426":
          description: The request was not a WebSocket handshake. `Upgrade` names the protocol.
          content: { application/json: { schema: { $ref: "#/components/schemas/Problem" } } }
        "505":
          description: The request came over HTTP/2, which has no `Upgrade`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Problem" } } }

components:
  responses:
    Keys:
      description: One keyset with its keys.
      content:
        application/json:
          schema:
            type: object
            required: [keysets]
            additionalProperties: false
            properties:
              keysets:
                type: array
                minItems: 1
                maxItems: 1
                items:
                  $ref: "#/components/schemas/Keyset"
                  required: [keys]
                  unevaluatedProperties: false
                  properties:
                    keys:
                      description: The public key for each amount.
                      type: object
                      minProperties: 64
                      propertyNames: { pattern: "^[0-9]+$" }
                      additionalProperties: { $ref: "#/components/schemas/Point" }
    Signed:
      description: The spend is recorded. There is a signature for each output, in order.
      content:
        application/json:
          schema:
            type: object
            required: [signatures]
            additionalProperties: false
            properties:
              signatures: { type: array, items: { $ref: "#/components/schemas/BlindSignature" } }
    MintQuote:
      description: A mint quote and its state.
      content:
        application/json:
          schema:
            type: object
            required: [quote, request, method, unit, amount, amount_paid, amount_issued, updated_at, state, expiry, pubkey]
            additionalProperties: false
            properties:
              quote: { type: string, description: The wallet keeps this secret. }
              request: { type: string, description: The payer cites this to the core system. }
              unit: { type: string }
              amount: { type: integer, minimum: 1 }
              amount_paid: { type: integer, minimum: 0 }
              amount_issued: { type: integer, minimum: 0 }
              updated_at: { enum: [1, 2, 3], description: "It orders the states, and is not a time." }
              method: { const: treasury }
              state: { enum: [UNPAID, PAID, ISSUED] }
              cancelled: { const: true, description: "Present if the deposit was cancelled. The state is then ISSUED." }
              expiry: { type: "null" }
              pubkey: { anyOf: [{ $ref: "#/components/schemas/Point" }, { type: "null" }] }
    MeltQuote:
      description: A melt quote and its state.
      content:
        application/json:
          schema:
            type: object
            required: [quote, request, method, unit, amount, fee_reserve, state, expiry]
            additionalProperties: false
            properties:
              quote: { type: string }
              request: { type: string }
              unit: { type: string }
              amount: { type: integer, minimum: 1 }
              method: { const: treasury }
              fee_reserve: { const: 0 }
              change: { type: array, items: { $ref: "#/components/schemas/BlindSignature" }, description: "Only in the answer to a melt that overpaid." }
              state: { enum: [UNPAID, PAID] }
              payment_preimage:
                type: string
                description: Only in the answer to the melt. A secret mint quote, which is paid if the payout is rejected.
              rejected: { const: true, description: The core system has rejected the payout. Never in the answer to the melt. }
              expiry: { type: integer, description: "The last second of the year 9999, since a quote never expires." }
    Deposits:
      description: The next deposits.
      content:
        application/json:
          schema:
            type: object
            required: [deposits, missing, last, signature]
            additionalProperties: false
            properties:
              deposits: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Deposit" } }
              missing:
                description: Numbers that have no item. Only a recovery that accepted a loss leaves any.
                type: array
                items:
                  type: object
                  required: [first, last]
                  additionalProperties: false
                  properties: { first: { type: integer, minimum: 1 }, last: { type: integer, minimum: 1 } }
              last: { type: integer, minimum: 0 }
              signature: { $ref: "#/components/schemas/Schnorr" }
    Payouts:
      description: The next payouts, or some of the doubtful ones, highest first.
      content:
        application/json:
          schema:
            type: object
            required: [payouts, acknowledged, last, full_signature]
            oneOf: [{ required: [fresh_signature] }, { required: [signature] }]
            additionalProperties: false
            properties:
              payouts: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Payout" } }
              rejected: { type: array, items: { $ref: "#/components/schemas/Payout" }, description: Never pay these. }
              missing:
                type: array
                description: Runs of numbers whose payouts an accepted loss took.
                items: { type: object, required: [first, last], properties: { first: { type: integer }, last: { type: integer } } }
              acknowledged: { type: integer, minimum: 0 }
              last: { type: integer, minimum: 0 }
              full_signature: { $ref: "#/components/schemas/Schnorr" }
              fresh_signature: { $ref: "#/components/schemas/Schnorr", description: On a page of the feed. }
              signature: { $ref: "#/components/schemas/Schnorr", description: On a page of doubtful payouts. }
    Recorded:
      description: It is committed.
      headers: { Tallow-Signature: { required: true, schema: { $ref: "#/components/schemas/Schnorr" } } }
      content: { application/json: { schema: { type: object, additionalProperties: false } } }
    Refused:
      description: The bank will never accept this spend, unless what was wrong is only a signature or a witness.
      content:
        application/json:
          schema:
            type: object
            required: [code, detail]
            additionalProperties: false
            properties:
              code: { type: integer, minimum: 10000 }
              detail: { type: string }
              signature: { $ref: "#/components/schemas/Schnorr", description: "Only with code 20006 to a deposit, or for a call with a challenge." }
    Unauthorized:
      description: The signature is not by the present treasury key, or the query has expired. This is no answer.
      content:
        application/json:
          schema:
            type: object
            required: [code, detail]
            additionalProperties: false
            properties:
              code: { const: 20008 }
              detail: { type: string }
    Unknown:
      description: This is no answer. Keep the outputs and send the same request again, or for the reason `archived` use restore.
      headers:
        Retry-After: { description: Seconds to wait., schema: { type: integer, minimum: 1, maximum: 5 } }
      content:
        application/json:
          schema:
            type: object
            required: [detail, reason]
            additionalProperties: false
            properties:
              detail: { type: string }
              reason:
                description: Take a word that you do not know for `unavailable`.
                enum: [overloaded, unavailable, locktime, unpaid, frozen, books, paused, limit, archived, early]
              opens_at: { type: integer, description: "With `locktime`, the Unix time at which every lock is open." }

  schemas:
    Swap:
      type: object
      required: [inputs, outputs]
      properties:
        inputs: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Input" } }
        outputs: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Output" } }
        sale: { $ref: "#/components/schemas/Hex32", description: Only one swap with this value is ever made. Others get 90002. }
        more_sales: { type: array, maxItems: 5, items: { $ref: "#/components/schemas/Hex32" }, description: More names like `sale`. The swap uses all or none. }
        sale_expiry: { $ref: "#/components/schemas/SaleExpiry" }
    SaleExpiry:
      type: integer
      minimum: 0
      description: The last second, by /v1/time, in which a new swap may use the sale's name. Later it gets 90003.
    Point: { type: string, pattern: "^0[23][0-9a-fA-F]{64}$", description: A compressed point of secp256k1. }
    KeysetId: { type: string, pattern: "^01[0-9a-fA-F]{64}$", description: A whole version 2 id. }
    Hex32: { type: string, pattern: "^[0-9a-f]{64}$" }
    Mark:
      type: object
      required: [mark, signature]
      additionalProperties: false
      properties:
        mark: { type: string, description: Names an entry of the bank's log. Keep it as it is. }
        signature: { $ref: "#/components/schemas/Schnorr" }
        fresh_signature: { $ref: "#/components/schemas/Schnorr", description: Only in the answer to a query with a challenge. }
    Schnorr: { type: string, pattern: "^[0-9a-fA-F]{128}$", description: A BIP-340 signature. }
    Amount: { type: integer, minimum: 1, description: A power of two up to 2^63. }
    Problem:
      type: object
      required: [detail]
      additionalProperties: false
      properties:
        detail: { type: string }
    Info:
      type: object
      required: [name, pubkey, version, description, contact, max_array_length, nuts]
      additionalProperties: false
      properties:
        name: { type: string }
        pubkey: { $ref: "#/components/schemas/Point", description: Verifies receipts. }
        version: { type: string, pattern: "^tallow/" }
        description: { type: string }
        demo: { const: true, description: "Present if the bank's plan has `dev = true`, as that of `tallow dev` does." }
        contact: { type: array }
        successors: { $ref: "#/components/schemas/Successors" }
        motd: { type: string, description: The operator's notice. }
        limits:
          type: object
          description: Those that the bank has, in the minor unit.
          propertyNames: { enum: [deposit, payout, issue, outstanding] }
          additionalProperties: { type: integer }
        max_array_length: { type: integer }
        nuts: { type: object, propertyNames: { pattern: "^[0-9]+$" }, additionalProperties: { type: object } }
    Keyset:
      type: object
      required: [id, unit, active, input_fee_ppk, final_expiry]
      properties:
        id: { $ref: "#/components/schemas/KeysetId" }
        unit: { type: string }
        active: { type: boolean }
        input_fee_ppk: { type: integer, minimum: 0, description: "The fee for each input, in thousandths of the unit." }
        final_expiry: { type: integer, description: The Unix time from which its coins cannot be spent. }
        marks: { const: true, description: "The bank keeps a mark on a plain coin for its receipt, and records a swap's sale." }
        issuing: { const: true, description: "Present while the bank signs its outputs, which goes on for a tenth of an epoch after it was active." }
        frozen: { const: true, description: Present while an operator has stopped new spends of it. }
        revoked: { const: true, description: Present once its coins can be spent only as a `recoup`. }
        expired: { const: true, description: Present for good once log time has reached `final_expiry`. }
    Input:
      type: object
      required: [id, amount, secret]
      oneOf: [{ required: [C] }, { required: [note] }, { required: [recoup] }]
      properties:
        id: { $ref: "#/components/schemas/KeysetId" }
        amount: { $ref: "#/components/schemas/Amount" }
        secret: { type: string, maxLength: 1024, description: "At most 1,024 bytes." }
        C: { $ref: "#/components/schemas/Point", description: "The bank's signature, for a coin." }
        note: { $ref: "#/components/schemas/Schnorr", description: "The treasury's signature, for new money." }
        recoup:
          type: object
          description: A coin of a revoked keyset, with its blinding factor.
          required: [C, r]
          properties: { C: { $ref: "#/components/schemas/Point" }, r: { $ref: "#/components/schemas/Hex32" } }
        witness: { type: [string, "null"], maxLength: 2048, description: "Opens the secret's lock. One of over 2,048 bytes gets 10001, unless its spend is a retry." }
    Output:
      type: object
      required: [id, amount, B_]
      properties:
        id: { $ref: "#/components/schemas/KeysetId" }
        amount: { $ref: "#/components/schemas/Amount" }
        B_: { $ref: "#/components/schemas/Point" }
    BlindSignature:
      type: object
      required: [id, amount, C_, dleq]
      additionalProperties: false
      properties:
        id: { $ref: "#/components/schemas/KeysetId" }
        amount: { $ref: "#/components/schemas/Amount" }
        C_: { $ref: "#/components/schemas/Point" }
        dleq:
          description: Proves that the published key signed (NUT-12).
          type: object
          required: [e, s]
          additionalProperties: false
          properties:
            e: { $ref: "#/components/schemas/Hex32" }
            s: { $ref: "#/components/schemas/Hex32" }
    State:
      type: object
      required: ["Y", state, witness]
      additionalProperties: false
      properties:
        "Y": { $ref: "#/components/schemas/Point", description: As the request spelled it. }
        state: { enum: [UNSPENT, SPENT] }
        witness: { type: [string, "null"], description: "What opened the coin's lock, if it had one." }
        keyset: { $ref: "#/components/schemas/KeysetId", description: "The one that it was spent under, if that is known." }
        spent_by: { $ref: "#/components/schemas/Hex32", description: Names the spend. Absent once the keyset is archived. }
        receipt: { $ref: "#/components/schemas/Receipt" }
    Receipt:
      type: object
      required: [id, amount, "Y", spent_by, signature]
      additionalProperties: false
      properties:
        id: { $ref: "#/components/schemas/KeysetId" }
        amount: { $ref: "#/components/schemas/Amount" }
        "Y": { $ref: "#/components/schemas/Point" }
        spent_by: { $ref: "#/components/schemas/Hex32" }
        witness: { type: string }
        signature: { $ref: "#/components/schemas/Schnorr" }
        successors: { $ref: "#/components/schemas/Successors" }
    Successors:
      type: array
      description: The keys that have replaced `pubkey` as the signer, each signed by the one before.
      items:
        type: object
        required: [key, signature]
        properties: { key: { $ref: "#/components/schemas/Point" }, signature: { $ref: "#/components/schemas/Schnorr" } }
    Challenge:
      type: string
      pattern: "^[0-9a-fA-F]{64}$"
      description: Random bytes, to which the bank's signature ties its answer or refusal.

    FeedQuery:
      type: object
      required: [after, expiry, signature]
      properties:
        after: { type: integer, minimum: 0 }
        challenge: { $ref: "#/components/schemas/Challenge" }
        expiry: { type: integer, description: The Unix time at which this query stops being good. }
        signature: { $ref: "#/components/schemas/Schnorr" }
    Deposit:
      type: object
      required: [number, time, amount, request, payment]
      additionalProperties: false
      properties:
        number: { type: integer, minimum: 1 }
        time: { type: integer, description: "The Unix time at which it was recorded, by log time." }
        amount: { type: integer, minimum: 1 }
        request: { type: string }
        payment: { type: string }
    Payout:
      type: object
      required: [number, amount, destination, quote]
      additionalProperties: false
      properties:
        number: { type: integer, minimum: 1 }
        amount: { type: integer, minimum: 1 }
        time: { type: integer, description: "Log time at the melt, unless 0.4.0 or an earlier release took it." }
        destination: { type: string, description: A wallet chose this text. }
        quote: { type: string }
