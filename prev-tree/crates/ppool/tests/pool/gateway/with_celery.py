import sys

from celery import Celery
from celery.contrib.testing.worker import start_worker

url = f"redis://127.0.0.1:{sys.argv[1]}"
shop = Celery("shop", broker=url, backend=url)


@shop.task(name="print_ticket", acks_late=True)
def print_ticket(seat):
    return f"ticket for {seat}"


# The first order waits for the worker, and the worker for the others.
orders = [print_ticket.delay(0)]
with start_worker(shop, pool="solo", perform_ping_check=False, shutdown_timeout=60):
    assert orders[0].get(timeout=60) == "ticket for 0"
    orders = [print_ticket.delay(seat) for seat in range(10)]
    assert [order.get(timeout=60) for order in orders] == [f"ticket for {seat}" for seat in range(10)]

print("done")
