"""The driver's own tables in Neutron's database. Each row is written in the transaction of the change that it tells of."""

from collections.abc import Iterable
from typing import Any

import sqlalchemy as sa
from neutron_lib import context as contexts
from neutron_lib.db import api as db
from oslo_db import exception

_TABLES = sa.MetaData()

# That Neutron doesn't know a network proves nothing: it may be another cloud's, or newer than a restored database.
_DELETED = sa.Table("hitless_deleted_networks", _TABLES, sa.Column("network_id", sa.String(36), primary_key=True))

# A port has left that security group, and no sweep has yet seen that its tenant knows.
_DEPARTURES = sa.Table(
    "hitless_departures",
    _TABLES,
    sa.Column("id", sa.BigInteger().with_variant(sa.Integer, "sqlite"), primary_key=True),
    sa.Column("network_id", sa.String(36), nullable=False, index=True),
    sa.Column("group_id", sa.String(36), nullable=False, index=True),
)


def create_tables() -> None:
    engine = db.get_context_manager().writer.get_engine()
    for table in _TABLES.sorted_tables:
        try:
            table.create(engine, checkfirst=True)
        except exception.DBError:
            # Another of Neutron's processes may have been quicker.
            if not sa.inspect(engine).has_table(table.name):
                raise


def note_deletion(context: Any, network_id: str) -> None:
    _write(context, _DELETED.insert().values(network_id=network_id))
    _write(context, _DEPARTURES.delete().where(_DEPARTURES.c.network_id == network_id))


def deleted_among(network_ids: Iterable[str]) -> set[str]:
    return _values(_DELETED.c.network_id, _DELETED.c.network_id.in_(list(network_ids)))


def note_departures(context: Any, network_id: str, group_ids: Iterable[str]) -> None:
    for group_id in group_ids:
        _write(context, _DEPARTURES.insert().values(network_id=network_id, group_id=group_id))


def networks_just_left_by(group_ids: set[str]) -> set[str]:
    return _values(_DEPARTURES.c.network_id, _DEPARTURES.c.group_id.in_(group_ids))


def departures_from(network_id: str) -> set[int]:
    return _values(_DEPARTURES.c.id, _DEPARTURES.c.network_id == network_id)


def forget_departures(ids: set[int]) -> None:
    if ids:
        _write(contexts.get_admin_context(), _DEPARTURES.delete().where(_DEPARTURES.c.id.in_(ids)))


def _write(context: Any, statement: Any) -> None:
    with db.CONTEXT_WRITER.using(context) as session:
        session.execute(statement)


def _values(column: Any, condition: Any) -> set[Any]:
    with db.CONTEXT_READER.using(contexts.get_admin_context()) as session:
        return {value for (value,) in session.query(column).filter(condition)}
