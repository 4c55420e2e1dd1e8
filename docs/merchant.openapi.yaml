openapi: 3.1.0
info:
  title: Tallow merchant
  version: 0.8.0
  description: |
    The API of `tallow merchant serve`, which merchant.md explains. Paths under `/shops` are on the shops' port, and the others on
    the public one. Amounts count the unit's smallest part, such as cents. Times are seconds since 1970, by the bank's clock.
    Every call can be repeated safely. After a 202, 408, 429 or 503, or no answer, send the same request again.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:8338
security:
  - key: []

paths:
  /shops/{shop}:
    parameters: [$ref: "#/components/parameters/shop"]
    get:
      operationId: getShop
      summary: The shop's bank, unit and balance
      responses:
        "200":
          description: The shop.
          content: { application/json: { schema: { $ref: "#/components/schemas/Shop" } } }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/orders/{order}:
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/order"]
    put:
      operationId: putOrder
      summary: Make an order
      description: The same terms give the same order, in its present state. Other terms get 409, `other_terms`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [amount]
              additionalProperties: false
              properties:
                amount: { $ref: "#/components/schemas/Amount" }
                memo: { type: [string, "null"], description: Shown to the payer. It has 256 bytes at most. }
                expires_at: { type: [integer, "null"], minimum: 1000000000, maximum: 9999999999, description: The last second in which it can be paid. Without it the order stays open. }
                return_url: { type: [string, "null"], description: Where the checkout leads once the order has ended. A visit there proves nothing. }
                lock_seconds:
                  type: [integer, "null"]
                  minimum: 0
                  maximum: 604800
                  description: |
                    Asks that the coins be locked to this order, so that nobody who sees the token on its way can spend it. A payer of the `request`
                    can take them back so many seconds after `expires_at`, which it needs, so keep that near. `tallow wallet` locks them for a week at most. A payer of the `invoice` can so long after paying.
      responses:
        "200": { $ref: "#/components/responses/Order" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getOrder
      summary: Read an order, or wait for it to be paid or expire
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": { $ref: "#/components/responses/Order" }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/orders/{order}/token:
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/order"]
    post:
      operationId: payOrder
      summary: Pay an order with a token that a customer gave you
      description: A 200 means that this very token has paid it. A 202 means that it is saved, and the bank has yet to answer.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [token]
              additionalProperties: false
              properties:
                token: { $ref: "#/components/schemas/Token" }
      responses:
        "200": { $ref: "#/components/responses/Order" }
        "202": { $ref: "#/components/responses/Order" }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/orders/{order}/evidence:
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/order"]
    get:
      operationId: getOrderEvidence
      summary: The bank's receipts for the coins that paid an order
      responses:
        "200": { $ref: "#/components/responses/Evidence" }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/orders/{order}/refunds/{refund}:
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/order", $ref: "#/components/parameters/refund"]
    put:
      operationId: putRefund
      summary: Make a token that gives back some or all of what an order was paid
      description: An order can have 100 refunds, counting those that have come back. One more gets `not_refundable`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [amount]
              additionalProperties: false
              properties:
                amount: { $ref: "#/components/schemas/Amount" }
      responses:
        "200": { $ref: "#/components/responses/Refund" }
        "202": { $ref: "#/components/responses/Refund" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getRefund
      summary: Learn whether a refund has been collected
      description: One that looks `ready` or `failed` gets 503 until the bank has confirmed that.
      responses:
        "200": { $ref: "#/components/responses/Refund" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: takeBackRefund
      summary: Take a refund's token back, unless it has been collected
      responses:
        "200": { $ref: "#/components/responses/Refund" }
        "202": { $ref: "#/components/responses/Refund" }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/orders/{order}/refunds/{refund}/evidence:
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/order", $ref: "#/components/parameters/refund"]
    get:
      operationId: getRefundEvidence
      summary: The bank's receipts for the coins of a refund that was collected
      responses:
        "200": { $ref: "#/components/responses/Evidence" }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/withdrawals/{withdrawal}:
    parameters:
      - $ref: "#/components/parameters/shop"
      - { name: withdrawal, in: path, required: true, description: Your id for it., schema: { type: string, minLength: 1, maxLength: 189 } }
    put:
      operationId: putWithdrawal
      summary: Have the bank pay money out of the shop's balance
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [amount, destination]
              additionalProperties: false
              properties:
                amount: { $ref: "#/components/schemas/Amount" }
                destination: { $ref: "#/components/schemas/Destination" }
      responses:
        "200": { $ref: "#/components/responses/Withdrawal" }
        "202": { $ref: "#/components/responses/Withdrawal" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getWithdrawal
      summary: Learn whether the bank has rejected a withdrawal
      responses:
        "200": { $ref: "#/components/responses/Withdrawal" }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/events:
    parameters: [$ref: "#/components/parameters/shop"]
    get:
      operationId: getEvents
      summary: Read the feed
      description: A cursor whose event a restore has lost gets 410, `unknown_cursor`. Read again from an earlier one, or the beginning.
      parameters:
        - { name: after, in: query, description: "A page's `cursor` or an event's `id`. Leave it out to begin.", schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 } }
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The next events, oldest first. There are none if you have read them all.
          content: { application/json: { schema: { $ref: "#/components/schemas/Events" } } }
        default: { $ref: "#/components/responses/Problem" }

  /shops/{shop}/history.csv:
    parameters: [$ref: "#/components/parameters/shop"]
    get:
      operationId: getHistory
      summary: The shop's whole history, as `tallow wallet history --csv` prints a wallet's
      responses:
        "200":
          description: A heading, and a line for each event.
          content: { text/csv: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Problem" }

  /pay/{shop}/{link}:
    servers: [url: "http://127.0.0.1:8339"]
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/link"]
    post:
      operationId: pay
      summary: Pay an order, as a wallet does (NUT-18)
      description: This is the order's `checkout_url`, where a browser gets its page. The statuses mean what those of `payOrder` do, but it gives 503 in place of 202.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              anyOf:
                - type: object
                  required: [token]
                  properties:
                    token: { $ref: "#/components/schemas/Token" }
                    exact: { type: boolean, description: "Refuse, as `overpaid`, a token that is worth more than the order's request asks." }
                - { type: object, required: [mint, unit, proofs], description: NUT-18's payload. }
      responses:
        "200": { $ref: "#/components/responses/Checkout" }
        default: { $ref: "#/components/responses/Problem" }

  /pay/{shop}/{link}/state:
    servers: [url: "http://127.0.0.1:8339"]
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/link"]
    get:
      operationId: getCheckout
      summary: What the checkout page shows
      security: []
      responses:
        "200": { $ref: "#/components/responses/Checkout" }
        default: { $ref: "#/components/responses/Problem" }

  /pay/{shop}/{link}/qr.svg:
    servers: [url: "http://127.0.0.1:8339"]
    parameters: [$ref: "#/components/parameters/shop", $ref: "#/components/parameters/link"]
    get:
      operationId: getQrCode
      summary: The order's payment request as a QR code
      security: []
      responses:
        "200":
          description: The picture.
          content: { image/svg+xml: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Problem" }

  /teller/{shop}/terms:
    servers: [url: "http://127.0.0.1:8339"]
    parameters: [$ref: "#/components/parameters/shop"]
    get:
      operationId: getTeller
      summary: Where a teller's customers send their transfers
      security: []
      responses:
        "200":
          description: The teller.
          content: { application/json: { schema: { $ref: "#/components/schemas/Teller" } } }
        default: { $ref: "#/components/responses/Problem" }

  /teller/{shop}/top-up:
    servers: [url: "http://127.0.0.1:8339"]
    parameters: [$ref: "#/components/parameters/shop"]
    post:
      operationId: topUp
      summary: Get the reference for a transfer, and by the same request its token once that has arrived
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              oneOf: [required: [ticket, amount], required: [refund]]
              additionalProperties: false
              properties:
                ticket: { $ref: "#/components/schemas/Ticket" }
                amount: { $ref: "#/components/schemas/Amount" }
                refund: { type: string, description: "What a payout gave. It is `ready` if the bank rejects that, and needs that payout's `ticket` if it had one." }
      responses:
        "200":
          description: Where the top-up stands.
          content: { application/json: { schema: { $ref: "#/components/schemas/TopUp" } } }
        default: { $ref: "#/components/responses/Problem" }

  /teller/{shop}/payout:
    servers: [url: "http://127.0.0.1:8339"]
    parameters: [$ref: "#/components/parameters/shop"]
    post:
      operationId: payOut
      summary: Have the bank pay a token's value, less its fee, to an account
      description: A new payout needs a `ticket`, and its repeats need the same. Without one, the call can only repeat a payout of release 0.6.0 or earlier.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [token, destination]
              additionalProperties: false
              properties:
                token: { $ref: "#/components/schemas/Token" }
                destination: { $ref: "#/components/schemas/Destination" }
                ticket: { $ref: "#/components/schemas/Ticket" }
                preview: { type: boolean, description: "Tell what the payout is or would be, and order none." }
      responses:
        "200":
          description: Unless it says `unspent`, the token is spent, and the payout is with the bank.
          content: { application/json: { schema: { $ref: "#/components/schemas/Payout" } } }
        default: { $ref: "#/components/responses/Problem" }

webhooks:
  events:
    post:
      summary: The shop's next events, signed as Standard Webhooks says
      security: []
      parameters:
        - { name: webhook-id, in: header, required: true, schema: { type: string } }
        - { name: webhook-timestamp, in: header, required: true, schema: { type: integer } }
        - name: webhook-signature
          in: header
          required: true
          description: "`v1,` and the Base64 of the HMAC-SHA-256 of `ID.TIMESTAMP.BODY`. The key is the Base64 that follows `whsec_` in the secret, decoded."
          schema: { type: string }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/Events" } } }
      responses:
        2XX: { description: "Taken. After any other answer, or none in 15 s, it is sent again." }

components:
  securitySchemes:
    key: { type: http, scheme: bearer, description: The key that `tallow merchant add-shop` printed. }

  parameters:
    shop: { name: shop, in: path, required: true, schema: { type: string } }
    order: { name: order, in: path, required: true, description: Your id for it., schema: { type: string, minLength: 1, maxLength: 200 } }
    refund: { name: refund, in: path, required: true, description: Your id for it within its order., schema: { type: string, minLength: 1, maxLength: 200 } }
    link: { name: link, in: path, required: true, schema: { type: string } }
    wait: { name: wait, in: query, description: How many seconds to wait for news., schema: { type: integer, minimum: 0, maximum: 60, default: 0 } }

  responses:
    Order:
      description: The order.
      content: { application/json: { schema: { $ref: "#/components/schemas/Order" } } }
    Refund:
      description: The refund. With 202 the bank has yet to answer, and the server keeps at it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Refund" } } }
    Withdrawal:
      description: The withdrawal. With 202 the bank has yet to answer, and the server keeps at it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Withdrawal" } } }
    Checkout:
      description: What a payer may know of the order.
      content: { application/json: { schema: { $ref: "#/components/schemas/Checkout" } } }
    Evidence:
      description: A file for `tallow wallet verify`.
      content: { application/json: { schema: { $ref: "#/components/schemas/Evidence" } } }
    Problem:
      description: "A 408, 429 or 503 leaves the outcome open. After any other, it was not done."
      content: { application/json: { schema: { $ref: "#/components/schemas/Problem" } } }

  schemas:
    Amount: { type: integer, format: int64, minimum: 1 }
    Token: { type: string, description: "Text that holds one token, `cashuA…` or `cashuB…`." }
    Ticket: { type: string, pattern: "^[0-9a-f]{64}$", description: "Random bytes of the customer's. Whoever has them gets the token of a top-up, or of a rejected payout." }
    Destination: { type: string, minLength: 1, maxLength: 140, description: "An account, in whatever form the bank reads." }

    Shop:
      type: object
      additionalProperties: false
      required: [name, bank, unit, decimals, balance, scanning]
      properties:
        name: { type: string }
        bank: { type: string }
        unit: { type: string }
        decimals: { type: integer, description: How many of an amount's digits follow the point. }
        balance:
          type: object
          additionalProperties: false
          required: [available, tied_up, frozen, expired]
          properties:
            available: { type: integer }
            tied_up: { type: integer, description: In swaps and withdrawals that the bank has yet to answer. }
            frozen: { type: integer, description: In keysets that the bank has frozen. }
            expired: { type: integer }
        scanning: { type: boolean, description: "It is looking for its coins after a restore, so the balance may be wrong." }

    State: { enum: [open, paid, expired] }
    Request: { type: string, pattern: ^creqA, description: The payment request (NUT-18). }

    Order:
      type: object
      additionalProperties: false
      required: [id, state, pending, amount, unit, memo, received, refunded, created_at, expires_at, checkout_url, return_url, request, invoice]
      properties:
        id: { type: string }
        state: { $ref: "#/components/schemas/State" }
        pending: { type: boolean, description: "It looks open, but the bank has yet to answer about it or its token, so it may be paid." }
        amount: { $ref: "#/components/schemas/Amount" }
        unit: { type: string }
        memo: { type: [string, "null"] }
        received: { type: [integer, "null"], description: "After the bank's fee. A payer may send more than `amount`. It is null if a restore has lost the token that paid." }
        refunded: { type: integer }
        created_at: { type: integer }
        expires_at: { type: [integer, "null"] }
        checkout_url: { type: string }
        return_url: { type: [string, "null"] }
        request: { $ref: "#/components/schemas/Request" }
        invoice: { type: string, pattern: ^tallowinvoice, description: "The same order, for `tallow wallet pay` to print a token for." }

    Checkout:
      type: object
      additionalProperties: false
      required: [shop, state, stage, pending, refused, amount, price, due, memo, expires_at, return_url, request]
      properties:
        shop: { type: string }
        state: { $ref: "#/components/schemas/State" }
        stage:
          enum: [unpaid, unchecked, confirming, paid, expired]
          description: What to tell the payer. While it is `unchecked`, no token has come, and the bank has yet to confirm that none came to a lost copy of the server. While it is `confirming`, a token is with the bank.
        pending: { type: boolean, description: "It is `unchecked` or `confirming`, so it may be paid already." }
        refused: { type: [string, "null"], description: "The `code` with which a token for this open order was last refused on this port, since the server started." }
        amount: { $ref: "#/components/schemas/Amount" }
        price: { type: string, examples: [12.50 eur] }
        due: { type: string, description: "The price with enough for the bank's fee, which is what a token should be worth." }
        memo: { type: [string, "null"] }
        expires_at: { type: [integer, "null"] }
        return_url: { type: [string, "null"] }
        request: { anyOf: [$ref: "#/components/schemas/Request", type: "null"], description: "An order that has ended has none if a restore has lost it, and no memo either." }

    Refund:
      type: object
      additionalProperties: false
      required: [id, order, state, amount, token, created_at]
      properties:
        id: { type: string }
        order: { type: string }
        state: { enum: [pending, ready, collected, returned, failed], description: "It has `failed` if nobody can spend its coins, as when they expired while the server was off. It then still counts against its order, and is `collected` once somebody has had its token redeemed." }
        amount: { $ref: "#/components/schemas/Amount" }
        returned: { type: integer, description: "What came back, if the customer collected only some of the coins." }
        token: { type: [string, "null"], description: Hand this to the customer. }
        created_at: { type: integer }

    Withdrawal:
      type: object
      additionalProperties: false
      required: [id, state, amount, destination, created_at]
      properties:
        id: { type: string }
        state: { enum: [pending, sent, returned, failed], description: "One that is `sent` becomes `returned` if the bank rejects the payout, or `failed` if the money cannot come back either. In between it is `pending`." }
        amount: { $ref: "#/components/schemas/Amount" }
        destination: { type: [string, "null"] }
        created_at: { type: integer }

    Teller:
      type: object
      additionalProperties: false
      required: [shop, unit, decimals, instructions]
      properties: { shop: { type: string }, unit: { type: string }, decimals: { type: integer }, instructions: { type: string } }

    TopUp:
      type: object
      additionalProperties: false
      required: [state, price]
      properties:
        state: { enum: [waiting, ready, cancelled] }
        price: { type: string }
        reference: { type: string, description: "What the transfer must cite, while it is `waiting`. A refund has none." }
        token: { type: string, description: Once it is `ready`. }
        collected: { const: true, description: It is there once the token is spent. }
        partly_spent: { const: true, description: "It is there while some of its coins are spent, and not all." }
        expired: { const: true, description: It is there once the token's coins have expired. The bank's operator can still redeem them. }
        qr: { type: [string, "null"], description: "The token as an SVG picture, if it fits one." }

    Payout:
      type: object
      additionalProperties: false
      required: [amount, price, refund]
      properties:
        amount: { $ref: "#/components/schemas/Amount" }
        price: { type: string }
        refund: { type: [string, "null"] }
        unspent: { const: true, description: A preview has it if the bank has not taken the token. }
        ticketless: { const: true, description: "Release 0.6.0 or earlier ordered it. Ask for its refund without a `ticket`, so that its old links find the same token." }
        message: { type: string, description: "The limit, pause or freeze that would hold that payout up, in words for the customer." }

    Events:
      type: object
      additionalProperties: false
      required: [shop, events, cursor]
      properties:
        shop: { type: string }
        cursor: { type: string }
        events:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, kind, time, order, amount, fee, recovered]
            properties:
              id: { type: string }
              kind:
                description: Ignore kinds that you do not know. A `withdrawal_cancelled` follows no `withdrawn`, so its amount is no income. After `restored`, put your orders again.
                enum: [paid, expired, received, refunded, refund_collected, refund_returned, refund_failed, withdrawn, withdrawal_returned, withdrawal_cancelled, withdrawal_failed, refreshed, restored]
              time: { type: integer }
              order: { type: [string, "null"] }
              refund: { type: string }
              withdrawal: { type: string }
              amount: { type: integer }
              fee: { type: [integer, "null"], description: The bank's. A sale's payer has borne it. It is null if only a lost server knew. }
              excess: { type: [integer, "null"], description: "In `paid`, how much of `amount` is above the price. If it is null, `amount` is the price, and more may have been paid." }
              recovered: { type: boolean, description: "It may have happened before a restore, so you may have heard of it before." }

    Evidence:
      type: object
      required: [version, content]

    Problem:
      type: object
      additionalProperties: false
      required: [code, detail]
      properties:
        code:
          oneOf:
            - { description: "400", enum: [invalid_request, invalid_token, unknown_keyset, wrong_amount, overpaid, wrong_order] }
            - { description: "401", const: unauthorized }
            - { description: "404", const: not_found }
            - { description: "405", const: method_not_allowed }
            - { description: "408", const: too_slow }
            - description: "409"
              enum: [other_terms, already_paid, order_expired, token_spent, frozen, untraced, insufficient_funds, not_refundable, no_evidence]
            - { description: "410", const: unknown_cursor }
            - { description: "413", const: too_large }
            - { description: "429", const: too_many_tokens }
            - { description: "503", enum: [busy, bank_unavailable, order_lost, restored] }
        detail: { type: string, description: For programmers and operators. }
        message: { type: string, description: "Sentences for a customer, where the `code` alone says too little." }
        token: { type: string, description: "The locked coins that a payer posted, which it can receive after their locktime." }
        evidence: { $ref: "#/components/schemas/Evidence" }
